# A cancelled adoption was kept for two thirds of a TTL

**Found by:** an independent test of the clients.

**How it showed.** With a TTL of 9 s, a retry 7 s after the cancellation was told `gone`, and a rival had the name.

**Cause.** A ticket lasts one TTL from its last poll, which can be a third of a TTL before the cancellation.

**Fix.** C++, Go and Java send one more poll when the caller cancels, and keep for the retry any lease that it wins. Longer tickets would have delayed the handover after an adopter's death.

**Tests.** `SpentHandles.ACancelledAdoptionIsKept…`, `TestACancelledAdoptionProlongsItsTicket`, `AdoptionTest.anInterruptProlongsTheTicket`.

**Cost.** One write. If no retry comes, the name is idle for up to a third of a TTL longer.

## The last poll timed out behind a backlog

**Found by:** an independent test of b76ff551, which caused it. With a TTL of 30 s, and a backlog of other clients over a rate, a retry 25.5 s after the cancellation was told `gone`.

**Cause.** That commit made the last poll ordinary until the time at which a regular poll would be late. Behind a backlog it timed out first, after 5 s, and nothing repeats it.

**Fix.** In C++ and Go it falls due after half of that timeout at the latest. It is not due at once: a client that cancels many adoptions must first hear whether it is over a rate, or their polls would rank with renewals.

**Tests.** `BehindABacklog.OfOtherClientsACancelledAdoption…`, `TestACancelledAdoptionsLastPollFallsDue…`.

**Cost.** At most one urgent write for each cancellation. Over a rate, the last poll of one of several adoptions stays ordinary, and can still time out.

## Still open: an adopter whose term has ended

**Found by:** an independent test of that fix. The last poll carries the adoption's condition. If that has failed, the poll is refused, and the retry under the next term again has only two thirds of a TTL.

**What was tried.** The last poll was sent without the condition. That passed `SpentHandles.AnAdoptionWhoseTermHasEnded…`, which is expected to fail.
But when the poll was delayed by 3 s, past the old holder's deadline, it was granted the lease after the term had ended, against O4. `SpentHandles.ALateLastPollWinsNothing…` shows that, so the change was dropped.

**Why no client can fix it.** The only request that prolongs a ticket is the `Adopt` that also takes the lease once the deadline has passed. A client cannot tell a poll that will arrive before the deadline from one that will arrive after it.
O1 needs the first to run without the condition, and O4 needs the second to be refused.

A fix needs the servers, and a cluster version: a request that only prolongs a ticket, or tickets that last four thirds of a TTL. The second delays the handover after an adopter's death. Neither was tried.
