# Choices in the lease rules

These were reasoned about, not measured, except where a test is named.

**One number instead of modes.** Exclusive, shared and semaphore are all "at most `limit` holders",
and a newcomer needs room under every holder's limit. That left no rule for mismatched modes to get
wrong. An acquire reads all of a name's holders, so their number is bounded, at 1000.

**A waiter gets its token when it confirms,** not when it queues or is called. Otherwise a redeemed
ticket, or sharers that confirm out of order, would put a lower token after a higher one.

**Asking twice is refused.** At first "not re-entrant" only meant that a holder was treated like anybody
else, so a client could queue behind itself or take two shared leases, against what the workloads'
guide promised. Each claim now records its client. Holders are read anyway; waiters are found through
a hash index on name and client, so a long line costs nothing. The library's waits ask again instead
of failing, since otherwise dropping a lease and waiting for it anew would fail whenever the release
was the datagram that got lost.

**The call is repeated.** At 1% loss, one hand-over in a hundred loses its notice, which is just
where the 99th percentile lies. Polling fast enough to cover that would cost each of 10,000 waiters;
repeating the notice at 5, 10, 20 ms and so on costs only the one whose turn it is.

**Resolve is a write with the doubtful write's number.** If that number has a result, it gets it;
if not, "not executed" becomes the result. Barring needs no state or code of its own.

**Reads store no result** and need no client. Running one again is just as linearizable, and their
results are the large ones.

**A full client table refuses.** Evicting the oldest would let one program in a crash loop turn
everyone else's outcomes into "unknown".

**Upkeep is paced by lease time,** not by batches. A fixed budget for each batch is either too small
when there are only ticks or too long a pause at the peak. With one alarm for each 6 us, 12,000
waiters are called within four ticks, behind 30,000 other expired leases
(`WhenAFleetDiesEveryWaiterIsCalledWithinFourTicks`). Such a tick can emit 3,300 notices.
