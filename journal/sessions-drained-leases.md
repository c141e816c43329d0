# Each session of an outage took from every lease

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

### One large call stopped lease time

**How it showed.** The links to the replicas dropped large datagrams, and one client kept sending a large acquire. Small calls were answered, but no handover happened until the fault was lifted.

**Cause.** The clock followed the failure detector's signal, which stands still while any batch keeps being lost.

**Fix.** The clock has a signal of its own. It passes lost batches that had no urgent request, once a later call has been executed. While batches keep being lost, each has requests of one priority only,
or the large call would take the same renewals with it every time.

**Tests.** `LeaseTime.RunsThoughOneLargeCall…`, `LeaseTime.ALargeCallThatKeepsBeingLost…`, and `OutageWithManySessions.AllStampsButTicks…` for the other side.
The simulator's check of 100 ms now counts from the new signal.

**Still open.** If the lost batches are one client's renewals, lease time stops for all: P5d and P7c need that for its leases, and there is one clock. `LeaseTime.RunsThoughOneClientsLargeRenewals…`.

### Failovers added up

**How it showed.** Twenty `failover`s made a handover 0.65 s late, and a loop of them stopped lease time.

**Cause.** Each session waited 20 ms and for its next tick, even if the last one had served until a moment ago. And the time since a session's last saved stamp is lost, which is up to a tick.

**Fix.** The 20 ms are for a session that follows a stall. If it was ordered, or its predecessor has gone, and no frontend was late with an urgent call in the last second, it waits only for two round trips.
Such a session also ticks every 2 ms at first, and less often as it ages.

Crediting the wait afterwards is not safe. Lease time would run faster than real time between two stamps, so a lease could end before its holder's belief.

**Tests.** `LeaseTime.TwentyFailovers…`, `LeaseTime.TenCrashes…`, and `OutageWithManySessions.…AnOperatorKeepsOrderingFailovers` for the other side.

**Cost.** About 70 more ticks after such a failover.

**Still open.** An old session of an idle cluster still loses the time since its last tick, and one that follows a stall still waits 20 to 40 ms. To count the first, two sequencers' clocks would have to be compared.
`LeaseTime.ManyFailoversOfAnIdle…`.

### A lead

On real processes, on a machine with a load of over 90, lost large stamps took 0.16 s in 240 s and 0.29 s in 35 s, where P5d allows 0.1 s. No lease expired, and the simulator's stories keep the bound.
With the fixes above, and at a lower load, one run of 20 s and 40 sessions took nothing. That does not find the cause.
