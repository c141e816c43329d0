# Each session of an outage took from every lease

[Later work](../known-issues-by-cause.md) mended some or all of what this entry leaves open.

**Found by:** an independent tester of the core.

**How it showed.** Under some faults, sessions keep opening and none serves: every 10 s if the sequencers reach only two replicas, and twice a second if votes or large stamps are lost.
With lost votes, 45 s took 8 s from a lease (P5d), and after 560 s a running holder had lost all of its 500 leases (P7c).

**Cause.** A session's clock ran for its first 95 ms with no answer. Those stamps were saved in the end, and counted. Where only large datagrams are lost, the first ticks are even answered, which ran the clock for 95 ms too.

**Fix.** An outage is over only once the calls that it held up are answered. So a session's clock starts when it has answered a slot that it stamped after the frontends had time to forward those calls, and all slots before it.
That time is 20 ms, or 10 ms more than the round trip to the furthest frontend in use. While lease time would be slow it is that many times longer, up to 640 ms, which costs a waiter no more.

**A fix that was wrong.** A fixed 20 ms. With proxies 12 ms away, the tick at 20 ms got ahead of their calls, and 120 s took 9 s.

**Tests.** `OutageWithManySessions.*`, and `LeaseTime.OneFailoverDelays…` for P8. The sweep could not see this bug: its trial of outages lasts 2.5 s, and asks only whether a lease of 2 s survives.
Now every run of the simulator fails if lease time gains over 100 ms between two answered slots. With the old clock, that check fails the story of lost votes, but none of seeds 1 to 60.

**Cost.** A session that follows a stall delays a handover by 20 to 40 ms and one save beyond its outage, and by more if frontends are far away. A change of leader alone costs nothing.

**Limit.** The servers know only of calls that reach a frontend. If none is waiting and small batches are answered, a link that would lose large ones is no outage to them, and lease time runs.

## What that fix left

**Found by:** an independent tester of that fix. Both bugs broke P5e.

### One large call stops lease time

**How it showed.** The links to the replicas dropped large datagrams, and one client kept sending a large acquire. Small calls were answered, but no handover happened until the fault was lifted.

**Cause.** The clock follows the failure detector's signal, which stands still while any batch keeps being lost.

**A fix that was undone.** 7c3bc7f gave the clock a signal of its own, which passed lost batches that had no urgent request. An independent tester of that fix found two faults in it.

- A renewal is ordinary until a sixth of the TTL has passed. So while a running holder's early renewals kept being lost, 4 s took 3 s from its leases, against 0.02 s before (P5d).
- It made the simulator's check of 100 ms count from the new signal, so the check passed that bug, and also a clock that ignored every lost batch.

A lease that ends early is worse than a late handover. Nor had the fix kept one client from stopping lease time, since its lost urgent calls still did.
Untried: make a renewal urgent once it has been unanswered for 100 ms. That would add urgent calls in every overload.

**Tests.** `LeaseTime.StandsStillWhileEarlyRenewals…` fails with that fix. The check counts from answered slots again, and no longer takes the sequencer's word for them:
the slot must be saved, and while the saved log shows a steady loss of batches, only the first counts (`tests/sim/steady_loss.h`).
Counting none at all failed two seeds, at 100.4 and 112 ms: it charged a loss that had just become steady with the time before it.

**Still open.** Lease time stops for all while any client's batches keep being lost. If they are renewals, P5d and P7c need that for its leases, and there is one clock.
A lost call also takes the renewals in its batch with it, so other holders can be in doubt. `LeaseTime.RunsThoughOne…` and `LeaseTime.ALargeCallThatKeepsBeingLost…` are expected to fail.

### Failovers added up

**How it showed.** Twenty `failover`s made a handover 0.65 s late, and a loop of them stopped lease time.

**Cause.** Each session waited 20 ms and for its next tick, even if the last one had served until a moment ago. And the time since a session's last saved stamp is lost, which is up to a tick.

**Fix.** The 20 ms are for a session that follows a stall. If it was ordered, or its predecessor has gone, and no frontend was late with an urgent call in the last second, it waits only for two round trips.
Such a session also ticks every 2 ms at first, and less often as it ages.

Crediting the wait afterwards is not safe. Lease time would run faster than real time between two stamps, so a lease could end before its holder's belief.

**Tests.** `LeaseTime.TwentyFailovers…`, `LeaseTime.TenCrashes…`, and `OutageWithManySessions.…AnOperatorKeepsOrderingFailovers` for the other side.

**Cost.** About 70 more ticks after such a failover.

**The last tick.** An old session of an idle cluster still lost the time since its last tick. Now a standby that an operator orders to take over first warns that session, which ticks at once.
The failover begins 2.5 ms later, and calls are served meanwhile. `LeaseTime.ManyFailoversOfAnIdle…`.

**Still open.** A sequencer that dies gives no warning. It may have died just after its last tick, or just before the next was due, and the survivors see the same.
In the second case P8a needs that time counted. In the first it is part of the outage, which P8a adds to the delay anyway. So counting it always would keep both, but only the replicas' clocks can measure it,
and no lease may depend on their rates. `LeaseTime.ManyCrashesOfAnIdle…` is expected to fail.

## Still open: a second fault lets the clock run

Lost large stamps alone keep P5d. With either of these beside them, lease time runs now and then, and that adds up for as long as the fault lasts.
No lease expired in these runs, but a running holder whose renewals are among the lost stamps would lose its leases in the end (P7c). Its `safe()` is false long before, so there is no second believer.

### A frontend that is late

**Found by:** a rerun of the tester's script at a load of over 90, in which 35 s took 0.29 s; then the simulator.

**Cause.** A frontend that gets no CPU for 20 ms as a session begins forwards its calls behind the tick that starts the clock. That session then takes up to 95 ms, and there are two a second.

| what 35 s took from a lease, beside a holder of 500 | no pauses | pauses of about 30 ms, for a quarter of the time |
|---|---|---|
| the simulator; three proxies pause | 0.07 to 0.08 s | 1.3 to 1.8 s |
| the simulator; no proxies, and the sequencers pause | up to 0.08 s | 0.06 to 0.16 s |
| real processes at 7e52f1d, on a loaded machine; three proxies pause | 0.05 and 0.19 s | 0.6 and 1.1 s |

**No fix was tried.** A longer wait only moves the limit, and makes every handover after an outage as much later (P8). To wait until each frontend has spoken would do that whenever one is dead.

**Test.** `LeaseTime.StandsStillWhileLargeStampsAreLostThoughTheProxiesPause` is expected to fail.

### A small batch is lost too

**Found by:** the simulator, in seed 910107144 of 7e52f1d, at 106 ms, and again in 930004522 of 6e4b9bf, at 123 ms.

**Cause.** A run of losses ends when a batch gets through that is as large as the smallest lost one. So once a small batch is lost too, the next small one ends the run, and the clock gets another 95 ms.
The simulator's check has the same rule, and saw it in that seed only because two results came out of order. If one stamp in 20 is lost as well, 10 s take 0.3 to 0.7 s.

**Tried.** Ignoring the small losses within a run kept the bound in three stories of four. But the failure detector reads the same signal, so runs that are harder to end risk needless failovers under random loss. It was not kept.

**Test.** `LeaseTime.StandsStillWhileLargeStampsAreLostThoughASmallOne…` is expected to fail.
