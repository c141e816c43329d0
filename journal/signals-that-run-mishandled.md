# Two signals that `run` mishandled

Both break D61.

| how it showed | cause | fix | test |
|---|---|---|---|
| Ctrl-C did nothing to `run job -- timeout 1h ./job`, which went on and kept its lease. | The wrapper did not pass on a keystroke, since the terminal signals the whole group. But `timeout` and `setsid` leave that group. | The reaper sends it to the command's group, if that has its own. | `Job.GetsCtrlCInAnyProcessGroup` |
| With stderr on a pipe that had no reader, a command whose lease was ending was killed with no time to wind down, and `run` exited 141. | The wrapper died of SIGPIPE as it wrote its warning. | The threads that write block all signals. | `Job.IsWarnedThoughNobodyReadsTheWrappersLog` |
