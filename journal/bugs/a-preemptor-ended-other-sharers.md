# A preemptor ended holders whose seats it did not need

**Found by:** an independent test of 9f0c80d8 (machine-1).

**How it showed.** A semaphore for 20 had eleven holders, and ten were cut off for 12 s, in doubt. A scheduler preempted the eleventh by its token. All ten lost their leases, though nine seats were free and the preemptor still had to wait for its victim (P7c). That happened in 3 of 3 runs, and in 2 of 2 with a full semaphore. Revoking the token cost no other lease.

**Cause,** from reading the code. `WaitQueues::is_blocked` is true both for a lack of room and for a preemptor that awaits its victim. In either case `challenge_for` credits a rival to every holder, and `advance` calls `end_overdue` for as long as the preemptor is blocked.

## Still open

A lease should yield only to a claim that its end brings nearer to a grant. That changes logged results, so it needs a cluster version. No fix has been tried. `Overdue.APreemptorEndsNoSharer…` is expected to fail.
