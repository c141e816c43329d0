# `run --no-namespace` let work outlive the lease

| how it showed | cause | fix | test |
|---|---|---|---|
| The command was stuck on a stalled filesystem, and its workers went on. | The reaper killed only its children, and waited for theirs to be orphaned. | It also walks the whole tree. | `faults/run_outlives.py stuck-parent` |
| Without `/proc`, nothing was killed. | The search ignored its error. | `run` refuses to start. | `faults/run_outlives.py no-proc` |
| The wrapper was stopped, and the reaper killed. | Nobody was left to act. | The reaper's death sends the wrapper SIGCONT. | `Job.DiesWhenTheWrapperIsFrozenAnd…` |
| Both were killed, or the reaper was frozen. | The same. | The kernel kills the command's process group. | `Job.DiesWithItsWorkers…` |

The last two use `O_ASYNC` and `F_SETSIG`: when one end of a pipe closes, the kernel sends the signal that was chosen for the other.
The wrapper holds the only end for writing. The command inherits the other, so that it stays open when the reaper is gone.
The wrapper also closes its end as its first step in killing the tree. Without that, on a starved machine, the new walk of `/proc` once
delayed the kill past the lease.

**Cost.** Without a terminal the command has its own process group, so a signal to the wrapper's group reaches only the command, and only
if the wrapper passes it on. The command has one more descriptor.

**Found later.** A daemon that forks and exits in a loop outran the search of `/proc`, once for a second. For a child in another session, living or
not, the reaper now kills the whole process group, which no fork escapes (`Descendants.*`).

## Still open

A process outside that group is killed only by the reaper or the wrapper, and only if it has their user. That is a daemon, or any
child of a command with a terminal, which must stay in the group that has the keyboard. If the command closes the descriptor and the
reaper is killed too, it is the whole group. `Job.LeavesNoDaemonWhenBothAreKilled` is expected to fail. A process that keeps forking can still outrun the search
for a while, if it has a new group each time, shares the wrapper's session outside the command's group, or has lost the reaper. The other ways were only reasoned through:

- `PR_SET_PDEATHSIG` is cleared by `fork`, so it reaches one process.
- `cgroup.kill` needs a living process to write it, and a delegated cgroup.
- Tracing every descendant with `PTRACE_O_EXITKILL` would reach them all. But it disables setuid programs, debuggers and LeakSanitizer,
  and stops the job whenever the reaper lags. Running `sudo` is one of the two reasons for this flag.
