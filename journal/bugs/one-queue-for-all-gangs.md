# One principal's gangs delayed everybody's

**Found by:** independent tests of the lease machine and of the access rules.

**How it showed.** Beside adoptions of 24 large gangs, a gang of two free names took 7 s (D52), and a dead holder's gang passed on 1.8 s late (P8a).

**Cause.** All work on gangs stood in one queue.

**Fix.** Principals take turns, and so do each one's gangs. A gang of up to 32 is served by its own requests. A lone waiter's alarm is at the deadline of the holder's gang, and drops the member then.
That applies from cluster version 3 on; see [the design](../causes-decide.md).

**Test.** `DeferredChanges.AGangOfFreeNames…`, `…ADeadHoldersGang…`, `…APrincipalWithManyGangs…`, `…ALoneWaiterGetsTheLastName…`.

**Cost.** One principal's large gangs now finish together, and not one after another. The work is still not charged to a `--rate`, but a principal gets only its share of it.
