# A gang's first attempt cancelled its retry

**Found by:** an independent test of the gateway.

**How it showed.** A caller was cut off, and sent the same names through another gateway. A later waiter passed it, or it was told `busy` for free names (D6).

**Cause.** The first gateway sent `Cancel`, which names only the lease and the names, and so ended the retry too.

**Fix.** The gateway falls silent when a waiting gang's caller leaves, as it does for a keyed wait.

An attempt whose caller is still connected sends `Cancel` when its own wait ends. From cluster version 3 on, the gang notes which client began it last, and ignores any other's `Cancel`.
A call id in each step would have needed a new request, and a second code path in every client.

**Tests.** `test_a_gangs_first_attempt…` in `departures_test.py`; `GangCalls.TheEndOfOnesWait…`.

**Cost.** An abandoned gang keeps its places for 3 s. Its lease can ask for no other names in that time.
