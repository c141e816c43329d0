# A change had the date of an older batch

**What broke.** `audit --at` showed no holder for a held name, or a holder before its request, with `complete=true` (H1, H3).
The promise check on 8d013286 met it once, as a grant that was dated 26 ms early just after a power cut.

**The cause.** To save seven bytes, a batch carried the date only if the date had changed, the batch had room, and the leader's offer of reads had arrived.
Any other batch inherited the date of the last executed one. That is wrong in three ways:

| case | the inherited date | error seen |
|---|---|---|
| The batch with the new date became a no-op. | an older one | 18 ms at 1% loss |
| Batches are full for a while. | an older one | not measured |
| A session's first batches come before the offer. | the *replicas'* date at the election | 20 s, with the replicas' clocks 20 s ahead |

**The fix.** Every batch has its own date, and `kMaxPackedRequests` leaves room for it. The offer only showed that no replica was of 0.2.0, which is no longer served.

**Options that lost.** Repeating the date until its batch is answered saves bytes only within one millisecond, and needs state. Marking inherited dates in the trail would make most answers after a failover incomplete.

**The cost** is seven bytes of 1,320 in a full batch. Under load most batches had no date, and idle ticks always had one. While a sequencer of 0.4.0 stamps, its batches still have the bug.

**Tests.** `Dates.EveryBatchHasItsOwn…`. With real servers, 10% loss and a killed sequencer every 0.7 s, each of 11,282 grants was dated within 0.9 ms of its call, and so was each of 11,539 with the replicas' clocks ahead.
