# A message that was too large to pass on stopped the server that tried

**How it showed.** A holder of the cluster key sent a `Detoured` that filled its datagram. The replica or sequencer that relayed it aborted with "a message fits a datagram".

**Found by:** [a reading of the detours](review-of-detector.md#a-reading-of-the-detours). The siblings were found while it was being fixed.

**Cause.** A server took any message that decoded, but treated the size of what it sent as its own invariant. A datagram has room for a few bytes more than any server sends, and a detour adds an envelope.

**Fix.** The size of a message that holds a peer's bytes is input. Both ports now drop and count one that is too large, whatever its kind. The simulator and `ReportSizes.*` still check that honest messages fit.

| sibling | now |
|---|---|
| A `Forward` or a heartbeat that a standby wraps; a list of routes; a reply to a client with the largest votes and route | dropped by the same rule (by reading) |
| A `Stamp` with a batch over `kMaxBatch` entered the log, though no `LogEntry` could carry it to the next leader | refused on arrival |
| A call under the frontend's own connection id took the id of the frontend's next call, which aborted it | refused as malformed |

Servers still [trust each other](../../docs/security.md#what-is-not-defended): a forged vote or view can break an invariant, and the server then stops.

**Tests.** `Attacks.AMessageThatIsTooLargeToPassOn…`, `GapRepair.ABatchThatIsTooLarge…`, `Forwarding.NoClientTakesThePlace…`.

**Cost.** If a bug of our own made a message too large, a real server would log an error and lose it, and not stop.
