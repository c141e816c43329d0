# A waiter was granted a TTL above a lowered `--max-ttl`

**Found by:** an independent test of the access rules, at 3615f92.

**How it showed.** A waiter had asked for 10 minutes. After `--max-ttl 5s` it was granted those (D48).

**Cause.** The quota was checked only when the waiter joined the line.

**Fix.** At cluster version 3 the grant checks it too. The waiter is denied, and the turn passes on at once. A shorter TTL than it asked for could have cost it the lease. The cluster's `max_ttl` is not checked again, since lowering a limit ends no waiter (U3).

**Cost.** A logged result changes.

**Test.** `TermsOfAGrant.AWaiterGetsNoTtlAboveAQuotaThatWasLowered`.
