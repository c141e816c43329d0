# `--hold` renewed for ever after its program was killed

**Found by:** an independent test of [852bfafa](a-holder-behind-head.md), which caused it.

**How it showed.** A program started `acquire --hold`, and was killed. Six TTLs later the lease was still renewed (N36).

**Cause.** The walk over ancestors watched a process that was no part of the program.

**Fix.** The command watches the processes that the grant could have been passed up to. Where it cannot tell, it watches more, since a late handover is the lesser harm.

| shape | was watched | now |
|---|---|---|
| `runuser`, `su` | the wrapper, whose files are hidden from another user | Its name shows what it is. |
| `< <(tidelock ... &)` | process 1 | A parent in another session is a foster parent. The command watches the older processes of its job, or else of its session. |
| an argument such as `/dev/fd/2` | the program's parent too | That file must be a pipe that the grant passes through. |

**What no fix can close.** In each row the command sees the same, and the right answers are opposite. It keeps the lease.

| the lease should pass on | the lease must stay |
|---|---|
| A program outside the command's PID namespace is killed, which closes the pipe. | That program reads the grant, closes the pipe, and works on. |
| A daemon that forked away from its parent is killed. | A worker forked away likewise, passed the grant to its program through a pipe, and exited. |
| A runner kills the shell that passed its output to the command, and closes the pipe. | The runner has read the grant, closed the pipe and works on, and that shell has died. |

d20d2f5e ended the lease for a daemon. An independent test of that change showed the worker's program running on beside the next holder, so it was undone.

The time between the grant and the closing would often tell them apart, but a script that stalled there would lose its lease.

**Cost.** Under another user, a program that a shell started looks like `head` in `$(head -1 < <(...))`, so the lease lasts as long as that shell. A shell of the first user that only waits for `su` looks like the script, and keeps the lease for ever.
`run` has none of these limits.

## The caller can name what the lease serves

Since no rule tells those rows apart, a caller in one of them names a process with `--while-pid`, or the output's reader with `--while-read`. Either replaces the walk through `/proc`.

b36f8a9e deleted that walk, and was undone. Every default that could take its place is worse:

| with neither flag, end with | verdict |
|---|---|
| the output's reader | A script that reads only the first line works beside the next holder. |
| the parent, or the session's leader | The same, once a subshell or a detached worker has passed the grant up and exited. |
| standard input | It is at its end from the start under cron. |
| an error, if the output is a pipe | Under cron it is one, and under systemd a socket. |
| only a signal, as in b36f8a9e | It is safe, but every killed script that follows 0.4.0's manual would silently keep its lease for ever. |

**Cost.** With neither flag, the rows above still keep their leases.

**Tests.** `test_a_holder_ends_…`, `test_a_holder_under_another_user…` and `test_a_lifeline_that_cannot_be_followed_is_refused` in `holders_test.py`. Those of a daemon, a PID namespace and a killed reader pass a flag. `test_a_holder_outlasts_a_detached_worker…` shows that worker.

## An independent reader's attempt to refute that

**The argument stands,** on paper, for as long as a program may read the grant, close the pipe and work on. The grant is only text, so any process that saw it may have passed it on, even through a file.

| idea | its twin |
|---|---|
| Go by the reader's exit status: a killed daemon has a signal, and a finished worker has 0. | A program kills its worker once it has the grant. A daemon that crashes exits with 1, as a worker may after its work. |
| Ask for a signal at the parent's death, which crosses a PID namespace. | The parent there is `unshare` or a container's runtime, which outlives the program. |
| Refuse to start only where the reader cannot be seen. | This one is never wrong in silence. But it refuses every `campaign` that is a container's own process, and works today. |

What is left errs on the safe side: a lease lasts too long, and never has two holders.
