# A cancelled adoption was kept for two thirds of a TTL

**Found by:** an independent test of the clients.

**How it showed.** With a TTL of 9 s, a retry 7 s after the cancellation was told `gone`, and a rival had the name.

**Cause.** A ticket lasts one TTL from its last poll, which can be a third of a TTL before the cancellation.

**Fix.** C++, Go and Java send one more poll when the caller cancels, and keep for the retry any lease that it wins. Longer tickets would have delayed the handover after an adopter's death.

**Tests.** `SpentHandles.ACancelledAdoptionIsKept…`, `TestACancelledAdoptionProlongsItsTicket`, `AdoptionTest.anInterruptProlongsTheTicket`.

**Cost.** One write. If no retry comes, the name is idle for up to a third of a TTL longer.

## Still open: an adopter whose term has ended

**Found by:** an independent test of that fix. The last poll carries the adoption's condition. If that has failed, the poll is refused, and the retry under the next term again has only two thirds of a TTL.

A poll without the condition would prolong the ticket, but it would also be granted the lease if the old deadline had passed, against O4. The client cannot know that the deadline has not.
A fix needs a request that only prolongs a ticket, or the longer tickets that were rejected above. Neither was tried. `SpentHandles.AnAdoptionWhoseTermHasEnded…` is expected to fail.
