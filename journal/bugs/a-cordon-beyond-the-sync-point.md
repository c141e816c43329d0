# `accept-loss` dropped a cordon that the remaining disks had

**Found by** an independent test of the operator's tools.

**How it showed.** A cordon was confirmed just before a power cut that emptied three of five disks. Both others had it in their logs. After `accept-loss` the name was granted, in 9 runs of 12.

**Cause.** The new history began from the source's state, and a follower executes only to its sync point. A write is confirmed before any follower's sync point says so. Revocations, rights and limits were lost in the same way.

**Fix.** Once it has the order, the source executes its whole log, as a new leader would. If the order lapses, that is speculation like a deposed leader's. The source is now the replica whose log an election would choose, and not the one with the highest sync point.

To pick cordons out of the log without executing it would have skipped the check of rights.

**What is left.** The members come from the command, which takes the latest list that a server knows to be saved, or its own file if that is newer, as it is for the operator who made the change.

**Cost.** A request that crashes the state machine now crashes the source even if it was never saved; `halt_at_slot` gets past it, as ever. A write whose outcome was unknown may take effect.

**Test.** In `tests/faults`: `recoveries.py last-writes`.
