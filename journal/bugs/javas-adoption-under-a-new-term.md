# Java could not resume an adoption under a new condition

**Found by:** an independent test of the clients.

**How it showed.** An adoption's condition ended while it had its ticket. The retry under the next term was told `gone`, and a rival got the name (O11).

**Cause.** The client looked the earlier call up by its whole request, with the condition.

**Fix.** The condition belongs to an idempotency key, and not to the request. A retry first repeats an unresolved key under its old condition. If that fails, it takes a new key under its own.

**Tests.** `AdoptionTest.aRetryGoesOnUnderANewCondition`.

**Cost.** None.
