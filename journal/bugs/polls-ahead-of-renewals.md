# Over a rate, a few waits cost their client its leases

**Found by:** an independent tester of the [bound on polls](polls-starved-their-client.md).

**How it showed.** At `--connection-rate 50`, real clients' leases of 3 s lapsed with 32 waits. If the client began 500 waits under that rate, all ten expired (P7a, D55).

**Cause.** With up to 32 places in line, polls stay urgent over a rate, and that did harm in two ways.

- A renewal waited behind 32 polls, which is most of a second at that rate, and again with each copy.
- The polls took all of the rate, so a batch of ordinary writes, such as the other waits' acquires, stood still. The polls used up the write numbers behind it.
  The whole batch then became urgent, and a renewal waited behind 128 calls.

**Fix.** In all three libraries, over a rate, only four urgent polls are out at a time, and none leaves while 160 of the 256 write numbers are taken.
Making those polls ordinary would let any flood under the same key have live waiters skipped.

**Tests.** `ManyWaits.…OnlyThirtyTwo`, `ManyWaits.DoNotPutABatch…`, `TestOverTheRate…` and `test_over_the_rate…`. For the turns, `ManyWaitsAndARival.…ThirtyTwo…`.

**Cost.** Over a rate, 32 waits stay active only while a round trip takes under 250 ms. A waiter is skipped if its client's oldest write is held back for over 2 s more once those numbers are taken.

## Polls starved reads

**Found by:** an independent tester of the bound on polls.

**How it showed.** With 32 waits at a rate of 50 or 100, reads timed out for as long as the client waited (P5b).

**Cause.** Four urgent polls at a time still take all of a rate that is below what the waits ask for. A starved write stops the polls in the end, since they use up the numbers behind it. A read has no number.

**Fix.** In all three libraries, over a rate, a place is polled only once a second while a batch of reads has been out for 500 ms. The line skips a waiter only after two.
In the simulator, on 216 mixes of leases, waits and backlogs at rates from 30 to 100, lone reads failed 18 times where they had failed 48 times, and as many turns were kept.
Slowing the polls whenever the client is over its rate was tried first. It expired a lease: the refusals stop, and then all 32 polls leave at once.

**Tests.** `ManyWaits.LeaveAShareOfASmallRate…`, `ManyWaitsAndARival.LoseNoOfferWhileTheirPollsAreSlow…`, `TestOverTheRatePollsSlowDown…` and `test_over_the_rate_polls_slow_down…`.

**Cost.** While reads starve, a turn depends on its notices, since it lasts only 500 ms.

## Still open

- **Turns are lost behind a backlog of writes** (D6, P8a), found by an independent tester of that fix. A batch takes 128 numbers, the client's own renewals take 32 more, and the polls stop.
  With 2 or 4 waits and 20 leases at a rate of 50, C++ and Python lost 9 of 20 turns, against 1 of 20 before. The fix stays, since the old bug lost leases. `ManyWaitsAndARival.LoseNoOfferIfTheyAreFour…`.
  Letting up to four places go on polling once a second was tried. That test passed, but the polls took numbers from the renewals: at a rate of 30 with 20 leases and 128 writes, 16 and 20 leases expired where 3 and 14 had.
  [Smaller batches](a-backlog-of-writes-over-a-rate.md#still-open) kept more turns, but had regressions of their own. So no one rule covered this, the reads and the costly writes.
- **Reads still starve** (P5b) if the renewals and one poll a second for each wait need most of the rate. Slower polls would skip live waiters, and so would ordinary ones. `ManyWaits.LeaveAShareOfATinyRate…`.
  With a backlog of reads as well, a lease can expire there. Slow polls made that rarer: in 180 more runs none expired, where 35 had. But of the 216 mixes, one lost its lease only with them, and three lost 16 only without.
- **Renewals alone** can [use up the write numbers](a-backlog-of-writes-over-a-rate.md) too.
