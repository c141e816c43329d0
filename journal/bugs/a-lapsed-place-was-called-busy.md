# A wait through a paused gateway ended as busy, for a free name

**Found by:** an independent test of the clients.

**How it showed.** A gateway was away for 40 s, and the holder released meanwhile. A wait of 600 s then ended as `busy` (B13).

**Cause.** The place lapsed in the silence, and the gateway took that for the end of the wait.

**Fix.** An `acquire` with no idempotency key joins again if the cluster has not heard of its place for long enough to have dropped it. A place that ends sooner was cleared, or met `--max-wait`.

**With a key,** and so in Java, the receipt made the end final. Going on under a derived key was rejected, since a gateway of 0.3.0 would then answer `not_executed` for a wait that had been granted. So was running the acquire again after a recorded `gone`, for the same reason.
At cluster version 3 the receipt keeps the end of the wait, and the acquire runs again if its place has lapsed before that. A gateway marks its `Confirm`, to be told of that with nothing recorded. An unmarked one, from 0.3.0, still ends the wait for good.

A `preempt` joins again too, and [revokes nobody anew](a-preemptor-revoked-twice.md). With a key it also does so after its line is cleared.

**Test.** `test_a_wait_whose_place_lapsed…` in `waits_test.py`; `Relayed.AKeyedWaiterThatLapsed…`, `Relayed.AWaitWhoseEndWasRecorded…`; Java's `aPreemptorWhosePlaceEndsGoesOnWaiting`.

**Cost.** A new kind of record in snapshots.
