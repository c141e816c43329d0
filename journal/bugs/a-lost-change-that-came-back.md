# A change of members that a loss had undone outranked the log

**Found by** an independent test of the operator's tools.

**How it showed.** A replica returned after `accept-loss`, and told the sequencers of their lost removal. Both exited. The file that the lost change had written got every later change refused.

**Cause.** `accept-loss` logged a list only if the disks that were left knew of a change. Otherwise the new history's version was 0, below any.

**Fix.** Every accepted loss at version 2 logs a list, whose version is the new history's origin. At version 1 a list would finalize the upgrade, so a loss that goes back to before `upgrade finalize` still logs none.

**Cost.** After any accepted loss, servers tell each other the members every 100 ms.

**Test.** In `tests/faults`: `outdated_files.py lost-change`.
