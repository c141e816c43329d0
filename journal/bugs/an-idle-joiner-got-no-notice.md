# After a failover, HTTP waiters lost their turns

**Found by:** an independent test of 9f9bc756, which caused it.

**How it showed.** The service had 10,000 waiters, and a sequencer was killed. When holders released 12 s later, up to 10 of 200 first waiters were passed (D6, P8a).

**Cause.** Notices of a turn go to the client that joined the line, but the pool's first client sent all keep-alives. An idle joiner never found a new frontend, so its notices were dropped. With so many waiters, keep-alives are further apart than a turn is long.

**Fix.** The client that joined keeps the place alive, as in the libraries.

**Test.** `test_a_wait_keeps_its_turn_after…` in `waits_test.py`. Without the fix it failed in four runs of five, since a keep-alive can still fall within the turn.

**Cost.** A thread's places are spread over up to 32 clients, so it sends more keep-alives, each with fewer places.
