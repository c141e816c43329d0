# Gangs that had ended kept free names busy

**Found by:** an independent test of the lease machine, and a review of the design.

**How it showed.** After a gang that held 16,384 names and one that awaited them were both released, an acquire of a member was busy (J3, J6). So were a waiting gang's free names for 3 s after its lease was handed off.

**Cause.** A write cleared away one ended member, and the line then called the next. Nothing ended a gang that could no longer be confirmed.

**Fix.** A line drops the claim of a gang that is over wherever it meets one, as it does an expired claim. A hand-off or a revocation of the lease ends a waiting gang.
That applies from cluster version 3 on; see [the design](../causes-decide.md).

**Test.** `DeferredChanges.ANameIsFree…`, `…AWaitingGangLeavesItsLines…`, `QueuedGangs.ANameIsNotBusy…`.

**Cost.** Two lookups whenever a line meets a member. As with expired claims, one request drops only a few dozen from one line.
