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

## Still open

- **Turns are lost behind a backlog of writes** (D6, P8a), found by an independent tester of that fix. A batch takes 128 numbers, the client's own renewals take 32 more, and the polls stop.
  With 2 or 4 waits and 20 leases at a rate of 50, C++ and Python lost 9 of 20 turns, against 1 of 20 before. The fix stays, since the old bug lost leases. `ManyWaitsAndARival.LoseNoTurnIfTheyAreFour…`.
- **Ordinary calls starve** (P5b), found by an independent tester of the bound on polls. Four urgent polls at a time still take all of a rate that is below what the waits ask for, so reads time out.
  No fix was tried. Slower polls would skip live waiters, and so would ordinary ones. `ManyWaits.LeaveAShareOfASmallRate…`.
- **Renewals alone** can [use up the write numbers](a-backlog-of-writes-over-a-rate.md) too.
