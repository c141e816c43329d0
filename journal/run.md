# How `tidelock run` kills a command when it cannot run itself

**Problem.** The command's whole tree must be dead before the lease passes on, even when the wrapper
is killed or frozen. So the last resort cannot be any code of ours.

All but the last two of these were only reasoned about:

| | fails when |
|---|---|
| Kill a process group | the command calls `setsid` |
| `PR_SET_PDEATHSIG` on the command | it has children |
| A cgroup, and `cgroup.kill` | nobody is left to write to it; and a user needs one delegated |
| A SIGKILL timer in a namespace's first process | always: the kernel shields that process from signals of its own |
| A subreaper that kills its descendants | it is killed along with the wrapper |
| A SIGKILL timer in the wrapper, whose death kills a PID namespace | namespaces are forbidden |

The last is the default, and the one before it is `--no-namespace`. We chose not to fall back in
silence, since the promise differs. `tests/jobs/run_test.cc` runs both, as root and as `nobody`, against
a command that ignores SIGTERM and leaves a daemon that keeps forking. Its processes share a file lock,
which the test tries the moment that it is granted the lease. One test shows the difference: with both
of our processes killed, the tree dies in a namespace and survives without one.

A frozen wrapper is killed rather than left to wake, so Ctrl-Z ends a job within a TTL. Sparing it
would have taken a third process, only to hold the timer.
