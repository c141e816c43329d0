# A key that 0.2.0 wrote for a suspended principal worked

**Found by:** [an independent review of upgrades](review-of-upgrades.md).

**How it showed.** After `accept-loss` at cluster version 1, the `write-principal-key` of 0.2.0 wrote a key for the credential that marks a suspension. That key worked, and would again after every later loss.

**Cause.** The lease machine refuses that credential only from version 2 on. At version 1 it must answer as 0.2.0 does.

**The fix.** A frontend logs such a connection's calls under a credential that is never in force. Replicas of every release deny those. Dropping the calls would have looked like an outage to the client.

**The cost.** None. A frontend of 0.2.0 still accepts the key.

**The test** is `beside_release_0_2.py suspended-key`. It replaces an expected failure that asked the lease machine itself, which can never pass.
