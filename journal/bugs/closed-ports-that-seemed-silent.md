# `restore` took stopped servers for silent ones

**Found by** an independent test of [an earlier fix](old-servers-that-a-recovery-missed.md).

**How it showed.** Seven servers had stopped on one reachable machine. `restore` refused, and then refused the `--destroyed` list that it had advised.

**Cause.** Linux reports six closed ports to a peer at once, and then one a second. The command probed for a second, and spent the reports on ports that it knew to be closed.

**Fix.** After that second it probes only the silent ports, for as long as new reports keep coming.

**Cost.** Where some ports are closed and others silent, it takes 1.5 s longer to say so.

**Test.** In `tests/faults`: `recoveries.py many-closed-ports`.
