# Five principals filled a gateway's thread

**Found by:** [the review of the gateway](review-of-the-gateway.md).

**How it showed.** A few principals opened as many watches as they could, and all others got 503 (G9, D52).

**Cause.** Each key could take seven eighths of what was left, down to the last place.

**Fix.** In the last sixteenth of a budget, a key may have only a sixteenth as many places as are free. Filling 4,096 places now takes over 50 keys.

**Cost.** The first greedy key gets as much as before. The second gets a sixteenth of the places, and not a ninth, and the third a quarter of what it got.

**Tests.** `test_eight_principals_that_take_all_they_can…`, `Budgets.FiftyGreedy…`.

## Fifty still filled it

So did three in the 32 places for large bodies. A gateway does not know how many principals there are, so only eviction can serve any number.

**Fix.** A key that finds no room, and has under a sixteenth of the largest key's places, takes that key's newest. Upkeep is never displaced, and a key that no frontend has accepted displaces nobody.
Two neighbours got the same rule. The rate of new keys keeps half of its burst for hosts that show few. A full gateway closes any host's unused connection before it cuts off an answer.

**Cost.** The displaced request loses its connection, so a write's outcome is unknown until it is retried with its idempotency key, and a wait without one loses its place.
Slow readers can now displace other hosts' connections that have been idle for a second. Behind one load balancer, forged keys still share a host with good ones.

**Tests.** `tests/gateway/sharing_test.py`, `Budgets.*`.
