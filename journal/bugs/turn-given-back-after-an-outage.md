# The first waiter gave its turn back after an outage

**Found by:** an independent tester of the commands, one of the core, and one of the clients.

**How it showed.** A holder released just as an outage began. Afterwards the first waiter was granted the lease, released it, and joined
the back of the line (P8c, D6). That took an outage of over 10 s, or of over the TTL without automatic renewal, as in `acquire --wait`.

**Cause.** The waiter's `Confirm` was in the log behind the release, and its grant used up the place. After `retry_for` and `resolve_for` the
library reported it as unknown and gave back what it won, though the wait went on. And without automatic renewal a late grant was
released rather than renewed, unless it was [for a ticket](late-grant-spent-the-ticket.md). An `Acquire` lost a new place in the same way.

**Fix.** In all three libraries, a waiter's write is resolved for as long as the wait lasts, and a late grant is renewed before it is handed over.
Belief then counts from the first copy of that renewal. Once the wait is over, the write ends as unknown and what it won is given back, as before.

**A second outage.** At first there was one renewal, which ended after 10 s. If another outage made it late too, the waiter gave the lease back. If that left the lease in doubt, `tidelock run` did.
Now the renewal is also resolved while the wait lasts, and is repeated until the lease can be believed, and is not in doubt if it renews itself.
`OfferBeforeAnOutage.…SecondOutage…`, `.IsNotHandedOverInDoubt`, and the twins in Go and Python.

**Still open.** There are at most eight renewals. A waiter that never hears in time, as with a TTL that is shorter than a save, must not keep a name from everybody else by renewing it.
It now keeps the name for eight round trips, where it did for one. `OfferBeforeAnOutage.IsKeptThoughEveryRenewal…`.

No number is right. Take two waiters whose first *n* answers each come a TTL late, the first through *n* outages, and the second through a link that will always be that slow. Both see the same, so both renew again or neither does.
P8c needs the first to renew. The second must stop for some *n*, or nobody ever uses the name. To give the turn back and keep the first place is no way out, since the second waiter would get every turn.

**Tests.** `OfferBeforeAnOutage.*`, `Waiting.APlaceThatWasWonAsAnOutageBeganIsKept`, `TestAnOfferThatWasWon…`, `test_a_turn_that_was_won…`.
`Waiting.AWaitWhoseConfirmWentUnansweredEndsAsUnknown` now loses its answers until the wait is over, since an earlier answer wins the lease.

`Waiting.AWaitWhoseOfferBecameUnknown…` shows what that test no longer does: an unknown turn is remembered while the wait goes on.

**Cost.** [A waiter that hears no answers](deaf-waiter-loses-its-place.md) loses its place after 30 s.
