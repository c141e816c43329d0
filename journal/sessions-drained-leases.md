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

**Cost.** Each new session delays a handover by 20 to 40 ms and one save beyond its outage, and by more if frontends are far away. A change of leader alone costs nothing.

**Limit.** The servers know only of calls that reach a frontend. If none is waiting and small batches are answered, a link that would lose large ones is no outage to them, and lease time runs.

## What that fix left

**Found by:** an independent tester of that fix. Both are open, and break P5e. The fix stays, since the old bug expired running holders' leases, and these only make a handover late.

- While one large ordinary call keeps being lost, no session's clock starts, though small calls are answered. The handover waited until the fault was lifted; before the fix it was 13 s late.
  Untried: stop the clock only for lost batches that have urgent requests. `LeaseTime.RunsThoughOneLargeCall…`.
- Each session waits its 20 ms even if the last one served until a moment ago. Twenty `failover`s made a handover 0.65 s late, against 0.17 s before, and a loop of them stops lease time.
  Untried: once a session serves, credit the time since its first answer. That must not take an outage's share past 100 ms. `LeaseTime.TwentyFailovers…`.

One lead is unresolved. On real processes, on a machine with a load of over 90, lost large stamps took 0.16 s in 240 s and 0.29 s in 35 s, where P5d allows 0.1 s. No lease expired, and the simulator's stories keep the bound.
