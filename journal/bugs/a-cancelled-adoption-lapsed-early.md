# A cancelled adoption was kept for two thirds of a TTL

**Found by:** an independent test of the clients.

**How it showed.** With a TTL of 9 s, a retry 7 s after the cancellation was told `gone`, and a rival had the name.

**Cause.** A ticket lasts one TTL from its last poll, which can be a third of a TTL before the cancellation.

**Fix.** C++, Go and Java send one more poll when the caller cancels, and keep for the retry any lease that it wins. Longer tickets would have delayed the handover after an adopter's death.

**Tests.** `SpentHandles.ACancelledAdoptionIsKept…`, `TestACancelledAdoptionProlongsItsTicket`, `AdoptionTest.anInterruptProlongsTheTicket`.

**Cost.** One write. If no retry comes, the name is idle for up to a third of a TTL longer.
