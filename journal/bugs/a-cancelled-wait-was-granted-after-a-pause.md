# A cancelled wait was granted when the cluster began to grant

**Found by:** an independent test (clients-5).

**How it showed.** During the pause after `init` without a founder, `cancel-acquire` answered 200. When the pause ended, the request got the lease, and the name stayed taken for a TTL.

**Cause.** A cancellation is a release under the request's idempotency key. The receipt held the pause, and replayed it to the release. The gateway saw that nothing had been won, and the next attempt began anew, as it does after a pause.

**Fix.** From cluster version 5, a release replaces a recorded pause, as it does the other results that are not final: a place in a queue, and a deferred commit. Below that version the gateway answers `unavailable`, and not 200.

Java also kept the grant of a preemption that was interrupted during its first renewal. It now releases that, and one that came too late (edge-t3; `aPreemptionThatIsInterruptedInItsFirstRenewal…`).

**Cost.** A logged result changes, so it needs version 5.

**Test.** `Cancellations.ReplaceARecordedPauseFromVersion5`.
