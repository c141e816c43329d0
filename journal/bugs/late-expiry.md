# A busy frontend slows lease time though it serves every holder

**Found by:** the review of deb9149.

**How it showed.** At deb9149 the bench reported one `late_expiry` in one of four runs at the peak: a million renewed leases of 40 s, 40% of their
holders killed, and the leader killed as those ran out. That history was not kept, so the cause below is proved only for the smaller runs.

**The checker is right, and the sweep is not the cause.** Every answer compares the deadline with lease time, whether or not the lease has been swept.
So a lease is seen late only if lease time has lost over a second while most renewals were prompt.

**Cause.** By [rule 5](../../docs/internals/frontends.md#the-six-rules) a frontend is late if it has not emptied its socket for 300 ms (`behind`, in `frontend.cc`). That says nothing of how long a
datagram waits. A frontend that is 80% busy, or is working off the calls of a failover, may not empty its socket for seconds, and still answer within tens of milliseconds. Lease time then runs 32 times more slowly, against P8.

| at 0053776 | as it is | with `behind` always false |
|---|---|---|
| The simulator: 560 runners, frontends about 85% busy, the leader crashes; 12 seeds | handovers 2.9 to 4.5 s late | 0.08 to 0.33 s; no belief lapsed |
| The bench, on four shared cores: 37,000 to 44,000 calls a second, leases of 12 s, the same two faults | `late_expiry` in 5 runs of 5, for 531 to 4,455 leases | in 0 of 4; no belief lapsed |

**Fix.** `behind` cannot just go, since it keeps the leases whose renewals overflow the socket. A frontend is now late only if
[datagrams wait long in its socket, or many are dropped](slow-but-served.md).

**Test.** `BusyFrontends.DelayNoHandoverAfterALeadersCrash`.
