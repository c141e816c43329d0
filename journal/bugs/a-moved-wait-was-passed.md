# A wait that moved to another gateway was passed

**Found by:** an independent test of the gateway.

**How it showed.** A keyed wait resumed through another gateway, the 900 ahead of it left, and a later caller got the name (D6).

**Cause.** Notices of a turn go to the client that joined the line. So far back, the new gateway asked only once a second, and a turn lasts 500 ms.

**Fix.** The gateway holds places with keep-alives, whose answers name the places that are called. A place that another attempt took is in a keep-alive every 200 ms, wherever it stands. Moving the notices would have changed the logged state.

**Test.** `test_a_wait_that_has_moved…` in `waits_test.py`.

**Cost.** None beyond the 200 ms for which a name could already be idle.
