# A deferred release undid a hand-off, and could overtake a transfer

**Who found it.** An independent test of the clients, at 3615f924.

**How it showed.** A Go holder had `defer lease.Release(ctx)`, as the manual shows, and ended with `HandOff`. A waiting rival got the name in 100 of 100 rounds.
When another goroutine called `Transfer`, the worker's deferred release came first in up to 12 of 100.

**Cause.** A lease object remembered only that it was detached. In C++, C and Python only an explicit `release` showed that, since a destructor and a block's end knew more.

**Fix.** A lease object is given up once. After a hand-off it refuses a release or a transfer, as after a detachment. No release overtakes a transfer: Go's waits for it, and that of C++, C and Python is refused.
The first version also refused after a hand-off that had failed for certain. An independent test found that a rival then waited out the TTL.

**Cost.** A program can no longer take back a hand-off by releasing. It must adopt the lease first.

**Tests.** `TestADeferredReleaseUndoesNoHandOffAndNoTransfer`, `test_no_later_call_undoes_a_hand_off` and `test_a_lease_is_released_after_a_refused_hand_off`.
