# The first waiter gave its turn back after an outage

**Found by:** an independent tester of the commands, one of the core, and one of the clients.

**How it showed.** A holder released just as an outage began. Afterwards the first waiter was granted the lease, released it, and joined
the back of the line (P8c, D6). That took an outage of over 10 s, or of over the TTL without automatic renewal, as in `acquire --wait`.

**Cause.** The waiter's `Confirm` was in the log behind the release, and its grant used up the place. After `retry_for` and `resolve_for` the
library reported it as unknown and gave back what it won, though the wait went on. And without automatic renewal a late grant was
released rather than renewed, unless it was [for a ticket](late-grant-spent-the-ticket.md). An `Acquire` lost a new place in the same way.

**Fix.** In all three libraries, a waiter's write is resolved for as long as the wait lasts, and a late grant is renewed before it is handed over.
Belief then counts from the first copy of that renewal. Once the wait is over, the write ends as unknown and what it won is given back, as before.

**Still open.** There is one renewal. If a second outage makes that late too, the waiter gives the lease back: a waiter that hears no answers in time
must not keep a name from everybody else by renewing it.

**Tests.** `TurnBeforeAnOutage.*`, `Waiting.APlaceThatWasWonAsAnOutageBeganIsKept`, `TestATurnThatWasWon…`, `test_a_turn_that_was_won…`.
`Waiting.AWaitWhoseConfirmWentUnansweredEndsAsUnknown` now loses its answers until the wait is over, since an earlier answer wins the lease.

`Waiting.AWaitWhoseTurnBecameUnknown…` shows what that test no longer does: an unknown turn is remembered while the wait goes on.

**Cost.** [A waiter that hears no answers](deaf-waiter-loses-its-place.md) loses its place after 30 s.
