# A preemptor of a semaphore was granted while its victim still believed

**Found by:** an independent test of the clients, at 3615f92.

**How it showed.** On a semaphore with room, `preempt` revoked its victim and was granted in the same write (O5).

**Cause.** A preemptor waited only for room. On an exclusive name that is the same as waiting for the victim.

**Fix.** At cluster version 3 each reserved place has a `Reservation`, which names its victim. The line does not call the place while that victim is a holder. The victims of a preemptor that named none are the oldest holders, so the test reads one claim.

**Rejected.** To wait for every revoked holder needs no new state, but a preemptor would then wait for later preemptors' victims too.

**Cost.** A new table in snapshots. Such a preemptor needs room among the waiters, and newcomers wait behind it though the semaphore has room. A place from before `upgrade finalize` keeps the old rule.

**Tests.** `Preemptors.WaitForTheirVictim…`, `Preemptors.WaitForTheirOwnVictims…`.
