# A wait through a paused gateway ended as busy, for a free name

**Found by:** an independent test of the clients.

**How it showed.** A gateway was away for 40 s, and the holder released meanwhile. A wait of 600 s then ended as `busy` (B13).

**Cause.** The place lapsed in the silence, and the gateway took that for the end of the wait.

**Fix.** An `acquire` with no idempotency key joins again if the cluster has not heard of its place for long enough to have dropped it. A place that ends sooner was cleared, or met `--max-wait`.

**Still open.** With a key, and so in Java, the receipt makes the end final: `Relayed.AKeyedWaitWhosePlaceLapsedInSilenceJoinsAgain`. Going on under a derived key was rejected, since a gateway of 0.3.0 would then answer `not_executed` for a wait that had been granted. A `preempt` does not join again either, since it would revoke the next holder.

**Test.** `test_a_wait_whose_place_lapsed…` in `waits_test.py`.

**Cost.** None.
