# Java could not resume an adoption under a new condition

**Found by:** an independent test of the clients.

**How it showed.** An adoption's condition ended while it had its ticket. The retry under the next term was told `gone`, and a rival got the name (O11).

**Cause.** The client looked the earlier call up by its whole request, with the condition.

**Fix.** The condition belongs to an idempotency key, and not to the request. A retry sends an unresolved key under its own condition.
If the cluster says that an earlier send has taken the key, the retry asks for that send's answer. If that answer is `condition_failed`, it takes a new key.

**The first fix was wrong.** In f22b5871 a retry began with the key's old condition. Another independent test cut off a redemption before it arrived, and repeated it under a term that had ended. It was granted (O4).

**Tests.** `AdoptionTest.aRetryGoesOnUnderANewCondition`, `aStepThatNeverArrivedRunsOnly…` and `aStepThatHasRunIsRecalled…`.

**Cost.** One more request for each earlier condition, in such a retry.
