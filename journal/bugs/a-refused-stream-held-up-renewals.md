# A refused stream held up renewals by hand

**Found by:** [a review of streams](review-of-streams-and-snapshots.md#still-open).

**How it showed.** `--max-results` ran out while a client had 1,920 writes out that were answered "busy" with a long name and value. After some 250 renewals, the next waited for seconds (D19, D55).

**Cause.** The long results passed through the client's reserve a few in each round trip. Until they had, every later write was far ahead, and far results have only 2 KiB.

**Fix.** In C++ and Go, a far write that is refused and shows no handle is resolved, and then waits for a new number. The result of a `Resolve` is short, so 128 pass in each round trip.

**What failed.** A first version sent such a write again, and resolved it only after a second refusal. A few long results then filled the reserve out of order, and the `Resolve`s went one at a time: the renewal took 15 s.
Unlimited room for far renewals was rejected, since each write would then search up to 2,048 packed results.

**Cost.** One more request for each refused write of a stream. If the queue outlasts its time, it ends as not executed. Clients of 0.3.0 keep the bug.

**Tests.** `BesideAStream.HundredsOfRenewalsDoNotWaitForRoomForItsResults`, and Go's `TestAStreamWithNoRoomForLongResultsSoonGivesItsNumbersBack`.
