# A retry after a new cluster's pause got a handle that did not work

**Found by:** an independent test of the gateway.

**How it showed.** A keyed wait met the pause after `init`, and its retry came after the pause. It got a current token with a dead handle, or `busy` at once (G2). Java needed no fault for it.

**Cause.** The retry ran with a secret from its own random salt, but the receipt kept the first attempt's salt.

**Fix.** The salt now derives from the idempotency key and the principal's key, so all attempts have the same. Other principals still cannot compute it, and a replay still uses the recorded one. An attempt that ran keeps its own secrets.

That left a third attempt with a dead handle if the first two had different principal's keys, or the first went through a gateway of 0.3.0. So at cluster version 3 the receipt takes the salt of each attempt that runs: `Relayed.AReceiptHasTheSaltOfTheAttemptThatRan`.

**Test.** `test_a_wait_that_is_retried_after_the_pause…` in `retries_test.py`.

**Cost.** Whoever has an idempotency key and the principal's key that first sent it can compute its handle, even after that principal's key is revoked.
