# Gangs were counted loosely, and a retry lost its wait

**Found by:** reviews of gangs and of the design.

**How it showed.** A gang that may not wait took the room of waiters. Lone waiters could use the room of one that was joining. One that passed to another principal counted twice against `max_leases` (J4).
A patient retry of an impatient call failed as busy, and an abandoned call's `Cancel` ended its retry's wait.

**Cause.** The limits counted places and promises, whatever the gang's stage. A gang did not know who had last asked for it.

**Fix.** A gang that may wait counts as waiters in full until its grant, and no other does. Only members with no claim yet are added to the count of leases.
A repeated `Begin` takes the gang over, and can make it one that waits.
That applies from cluster version 3 on; see [the design](../causes-decide.md).

**Test.** `GangCounts.*`, `Gangs.ARetryTakesOver…`.

**Cost.** For a moment there can be more places than `max_waiters`, since those of gangs that may not wait count only as leases.
