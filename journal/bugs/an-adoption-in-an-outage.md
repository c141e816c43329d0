# An outage of over 10 s during `adopt` gave the lease to a rival

**Who found it.** An independent test of the clients, at 3615f924.

**How it showed.** The replicas paused for 12 s as a successor called `adopt`, which ended as unknown. The adoption ran afterwards, and the successor's own client released it.

**Cause.** Only the later steps of an adoption were resolved for as long as the call lasted. The first was given up like an acquire, though it spends the saved handle.

**Fix.** C++ and Go resolve every step of an adoption through any outage. The rule is in [the protocol](../../docs/internals/protocol.md#calls-of-several-steps).
An adoption that its caller cancels is still released, since nobody else has its new secret.

**Cost.** `adopt` no longer ends after `retry_for` and `resolve_for` once its request has left.

**Tests.** `Successors.AnAdoptionWhoseFirstAnswerIsLostForLong…`, and Go's test of that name.
