# A later waiter passed a gang

**Found by:** an independent test of the lease machine.

**How it showed.** While another principal's large gangs were being adopted, a lone waiter that came 300 ms after a gang of two was served first (J2).

**Cause.** A gang joined its lines in the background, behind all other gangs' work, and each place ranked by the token that it got then.

**Fix.** Each `Add` joins its names' lines, with the rank of the gang's `Begin`. An earlier gang takes a kept name from a later one.
That applies from cluster version 3 on; see [the design](../causes-decide.md).

**Test.** `DeferredChanges.AGangKeepsItsTurn…`, `QueuedGangs.*`, `GangsInAnUpgrade.*`. `Gangs.OverlappingOnes…` now expects the order of the first requests, and not of the last.

**Cost.** An `Add` does about 64 µs more work in its own slot. A gang keeps free names while it is still sending the rest. A gang's row is longer in snapshots of version 3.
