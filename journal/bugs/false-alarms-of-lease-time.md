# Lease time was slow though every holder could renew

**Who found it.** Reviews of earlier fixes, and an independent reading of the known issues.

**How it showed.** A dead holder's lease of 3 s passed on late (P8a): by 29 s after two proxies of three were stopped, by 2 s with syncs of 150 ms, and by 11 s behind a link that was down for 0.4 s of each second.
One of 20 s was 1.1 s late if slow syncs came and went, and 2.3 s later than the pauses of starved sequencers.

**Cause and fix.** Each sensor reacted to something that [keeps no holder from renewing](../what-lease-time-counts.md).

| it took for an outage | now |
|---|---|
| a proxy that had sent its clients to another | Its heartbeat says that it is leaving, and it does not count while another proxy is in service. If none is, its clients may have nowhere to go, so it is awaited as before. |
| a renewal that waited 150 ms for the first slow saves | One slow save excuses that, where it took a second of them. |
| a blinking link behind frontends that kept the calls | If clients reached a frontend during the outage, the clock is slow for 100 ms afterwards, and not for the outage's length. |
| the silence in the sequencer's own pause | It does not count as a failure of the link. |

**Cost.** Holders that a blinking link cuts off while others are heard get less time: [that lost](a-flapping-link.md) no lease of 3 s, but 2 in 160 of 1 s.

**Test.** `DrainedProxies.*`, `SlowDisks.ThatComeAndGo…`, `BlinkingLink.DelaysAHandoverOnlyByItsOutages`, and the assertion in `StarvedSequencers.*`.

**A fix that was undone.** After a second of slow saves, the clock ran for one sync after each, up to 300 ms. That mended the syncs of 150 ms, but disks that then hung took as much from a lease, against P5d.
Until the save comes, a slow disk and a hung one look the same, so one clock cannot keep both promises.

**What the first fix broke.** An independent test found that it expired running holders' leases. A proxy that was out of service counted as the one that stays, and the stopped ones were forgotten if the other then died.
Their 30 s now run on unseen, so a sequencer that starts meanwhile awaits them. `DrainedProxies.AreAwaited…` has both cases.

**Overloaded replicas.** The bench had seen a lease of 20 s pass on 4.3 s late, with no fault. `OverloadedReplicas.DelayNoHandover` shows one such cause: a renewal that waits 150 ms in the log for its execution made its frontend late.
A renewal counts from its stamp, so that wait is as harmless as one for slow disks, and now has the same excuse, up to 600 ms. We did not repeat the bench's run.

**The rest before a pause.** Each pause of the sequencers also cost the 10 ms for which they had been resting, since the clock skipped all the time between two turns.
The clock now counts that rest, but only a sixteenth of the time beyond 50 ms for which the process had run. So a sequencer that gets only moments of CPU counts none, and a pause takes at most 10 ms from a lease.

**Still open.** Syncs of over 95 ms slow lease time.
