# A replica that was 25 ms away never fetched a snapshot

**Found by:** an independent tester of the core.

**How it showed.** After a long absence it stayed `catching-up` for ever, and changed its donor 50 times a second. Once it was needed, three verified replicas stood still (P5b, D25).

**Cause.** A laggard asks the next peer after 20 ms, and it took answers only from the peer that it was asking. So every answer came too late.

**Fix.** The first peer to answer is the donor, whoever is being asked by then. A donor that takes over 20 s to make its snapshot is no longer asked, so that its late answers cannot win it the next turn.

**Test.** `Distance.AFarReplicaFetchesASnapshot`. **Cost.** None.

## Still open

The same tester found that nothing adapts `failure_timeout` to distance, and that no document asked the operator to.

- A leader renews its view only if a majority has answered within a timeout. Beyond that round trip it admits no emptied replica. `Distance.AnEmptiedReplica…` is expected to fail.
- A candidate has two timeouts for two round trips. Its alarms stretch them only if two come within a second, which its backoff prevents. `Distance.AnElection…` is expected to fail.
- A donor may be silent for four timeouts, so a laggard that is further away than that still fetches nothing.

No fix was tried. The leader's other timeouts, and the frontends', assume the same bound, so more patience in one rule would only move the failure. All of them would have to follow the measured round trip.
A longer `failure_timeout` avoids it, as the tests' controls show, and [operate.md](../docs/operate.md) now says so.
