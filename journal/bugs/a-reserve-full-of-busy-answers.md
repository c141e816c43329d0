# A reserve full of "busy" answers

With its principal at `--max-results`, a running holder of 1,000 leases of 3 s lost them all on a healthy cluster (P7, D19).
Beside them it had 30 callers that tried taken names, and its round trip was 5 ms. All three libraries lost leases in this way.

Found by: an independent tester of durability and limits.

**Cause.** Nine "busy" answers with a value of 200 bytes fill a client's [reserve](../result-reserve.md), and then its renewals were refused too.
A refused write was sent again only as the very oldest. So they drained at one in a round trip, and meanwhile held the 256 write numbers.

**Fix.** Other results must keep a renewal neither from room nor from a number.

- The service always has room for a renewal or a release that succeeds. One that fails has done nothing, so it is still refused if the reserve is full.
- A library sends the oldest eight refused writes again together, if they are urgent, as a batch becomes when a renewal waits for a number.
  Each goes only when it can acknowledge more than its refused copy did.
- A library starts no ordinary request while a write waits for room. That request's result would take the room, and keep it until all earlier writes had finished.

In the C++ client's simulated world, with 1,000 leases of 3 s, these loads put no lease in doubt. 250 callers were the most that were tried.

| | at 10 ms | at 20 ms | at 30 ms |
|---|---|---|---|
| before | under 15 callers | under 15 | under 15 |
| with the service's rule | 250 | 60 | 30 |
| with all three | 250 | 250 | 250 |

**Tests.** `FullResultTable.ARenewalOrAReleaseHasRoom…`, `SendWindow.BusyAnswersThatFill…` and `SendWindow.AWholeBatchThatFindsNoRoom…`;
`TestTheOldestFewUrgentWrites…` in Go, and `test_the_oldest_few_without_room…` in Python.

**Cost.** The same log now gives other results, so this is part of disk format 11 and wire version 5. A reserve can be 2 KiB larger.
An urgent write can be refused up to seven more times. A refused batch still holds its numbers for about a round trip for every reserve that it fills, so longer results or round trips leave renewals less margin.

## Still open

**Found by:** an independent tester of that fix. 9837135 has it too.

With 130 callers, names of 248 bytes and values of 256, Go lost all 1,000 leases at 20 ms, and C++ over 900 at 30 ms. With short names, C++ lost 100 at 30 ms. At the default quota it lost none.
Only a few such answers fit a reserve, so a refused batch holds the write numbers for dozens of round trips, and the renewals wait behind it.
The renewals' own results took over half of the reserve. They no longer count, within the same 4 KiB (`SendWindow.RenewalsLeaveTheReserve…`).
That helps, but in an independent tester's runs Go still lost leases in 1 of 7 at 25 ms and 2 of 7 at 30 ms, and had as little as 0.05 s to spare at 20 ms.
Beyond that, a batch would have to shrink after a refusal, in all three libraries. `SendWindow.TheLongestBusyAnswers…` is expected to fail.

A later trial in C++ capped batches at 64, 32 or 16 requests for a second after each such refusal. The test failed with each. We did not trace why; the first batch leaves before any refusal.
