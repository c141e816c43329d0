# Lease time was slow though every holder could renew

**Who found it.** Reviews of earlier fixes, and an independent reading of the known issues.

**How it showed.** A dead holder's lease of 3 s passed on late (P8a): by 29 s after two proxies of three were stopped, by 2 s with syncs of 150 ms, and by 11 s behind a link that was down for 0.4 s of each second.
One of 20 s was 1.1 s late if slow syncs came and went, and 2.3 s later than the pauses of starved sequencers.

**Cause and fix.** Each sensor reacted to something that [keeps no holder from renewing](../what-lease-time-counts.md).

| it took for an outage | now |
|---|---|
| a proxy that had sent its clients to another | Its heartbeat says that it is leaving, and it does not count while another proxy runs. If none does, its clients may have nowhere to go, so it is awaited as before. |
| the wait for a slow disk | After a second of slow saves, the next is overdue only after one sync, up to 300 ms, as long as a majority of the replicas is heard. |
| a renewal that waited 150 ms for the first slow saves | One slow save excuses that, where it took a second of them. |
| a blinking link behind frontends that kept the calls | If clients reached a frontend during the outage, the clock is slow for 100 ms afterwards, and not for the outage's length. |
| the silence in the sequencer's own pause | It does not count as a failure of the link. |

**Cost.** If disks that were slow already then hang, that takes one sync from a lease, up to 300 ms, where it took 95.
Holders that a blinking link cuts off while others are heard get less time: [that lost](a-flapping-link.md) no lease of 3 s, but 2 in 160 of 1 s.

**Test.** `DrainedProxies.*`, `SlowDisks.DelayAHandoverOnlyByAFewCalls…`, `SlowDisks.ThatComeAndGo…`, `BlinkingLink.DelaysAHandoverOnlyByItsOutages`, and the assertion in `StarvedSequencers.*`.

**Still open.** Each pause of the sequencers costs about 10 ms more than its length, since the clock skips the whole turn.
