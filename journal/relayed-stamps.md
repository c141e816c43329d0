# Relayed stamps: three copies in place of five

**While stamps are many, the sequencer sends each to a majority, and those followers pass it on.** On separate machines `region-churn` then completed 896,000 a second in overload, where five copies completed 623,000 to 675,000.
Two copies completed 7% more still, and lost for the reasons [below](#two-copies). [The manual](../docs/internals/replication.md#relays) has the rules.

## The problem, and the roofline

[On separate machines](separate-machines-at-version-4.md) the sequencer's link is the limit. An operation of `region-churn` takes 59 bytes for each copy of its stamp, 52 for its answer, and 109 on the way in.

| copies | bytes out | both ways | the ceiling against five, by bytes out; by both ways | a relay sends |
|---|---|---|---|---|
| 5 | 347 | 456 | | |
| 3 | 229 | 338 | +52%; +35% | 59 |
| 2 | 170 | 279 | +104%; +63% | 177 |
| 1, as with IP multicast | 111 | 220 | +213%; +107% | |

That link is one thread for both directions, so the second figure applies there.

## The design

A quorum needs the leader and f followers. If just those get copies, no commit waits for a relay, and the other replicas are late by one hop, which no client sees.

| question | choice | what else we considered, without building it |
|---|---|---|
| Who relays? | The followers whose votes last reached the committed slot. A relay has a lead of a heartbeat and two commits, so the set is steady. | Fixed places cannot follow a lost zone. Taking turns stamp by stamp makes every follower late, since a log waits for its latest gap. |
| What about a dead replica? | It is relayed like any laggard. So a lost zone leaves three copies. | Going back to five copies after a fault would overflow the link just when it has a backlog. |
| How does a relay know? | A `RelayPlan` to all replicas, every 5 ms and at each change. It lapses after a failure timeout. | A field in each stamp needs a second kind of stamp, and room that a full batch lacks. |
| What if a relay, its link or a plan is lost? | Nothing new: the replica has gaps, and asks the sequencer. | Subscriptions would need their own failure detector. |
| When? | While five copies would be over 80 MiB/s, and for a second longer. That and the answers fill 1 Gbit/s. | Waiting for the link to drop: relaying ends the drops, and so would end itself. And the link queues long before it drops. |

Three things needed care:

- **News outruns a relay.** The leader's `Sync` and the sequencer's heartbeats name stamps that are still at the relay. A replica that asked for them at once would take its copy after all.
  So a relayed replica takes that news for a gap only once its relay has been silent for 5 ms. A later stamp still exposes a gap at once, and a leader never waits.
- **A relayed stamp says nothing of the link to the sequencer.** It feeds neither the failure detector, nor the check of the sequencer's clock, nor the pings. The plan carries a heartbeat for those.
  Votes do echo its clock, since they still come after it, which is all that reads and the session's lapse rely on.
- **Release 0.5.0 knows no plan,** so nothing is relayed below cluster version 5.

Safety rests on none of this. A relayed stamp is the message with which peers have always repaired each other's gaps.

## Measurements

**Separate machines,** `region-churn` beyond the ceiling, with an MTU of 1450 and 1% loss. All have the sequencer's congestion control, which was built beside this. None had a failover or a violation.

| copies | completed a second | the sequencer, MB/s in and out | its tunnel, % busy | a relay, MB/s out |
|---|---|---|---|---|
| 5, two runs | 675,000; 623,000 | 63, 214; 56, 190 | 92; 82 | |
| 3, one run | 896,000 | 81, 187 | 92 | 46 to 51 |
| 2, one run | 962,000, which was 98% of the load | 92, 159 | 89 | 127 |

**One machine** of 32 cores, `region-churn` with 500,000 preloaded leases, 7 s after 10 s of warm-up, three rounds in turn. The narrow link is the bench's budget of 448,000 datagrams a second for each server, with six proxies.
No run had a violation, a lapse or a failover. The host took 7 to 12% of the CPU in the runs with a dagger.

| p50 / p99 ms | 5 copies | 3 | 2 |
|---|---|---|---|
| 680,000 a second, narrow link | 68 / 3,223; 73 / 3,584; 59 / 2,346† | **11 / 25; 16 / 39†; 14 / 34** | |
| the leader's gaps a second there | 6,766; 7,366; 2,449 | 281; 288; 292 | |
| 960,000 a second, loopback | 15 / 96; 10 / 39; 21 / 52† | 11 / 30; 11 / 46; 33 / 317† | 12 / 40; 12 / 34; 21 / 51† |
| the servers' CPU there, us an operation | 18.3; 17.8; 17.4 | 18.0; 18.3; 17.8 | 18.1; 18.3; 17.6 |

## What it costs

Where the link has room, a quorum is no longer the fastest two of four followers, since two of them are a hop late. In the simulator, with hops of 0.5 ms, syncs of up to 1.5 ms and 43,000 stamps a second,
that raised the median from 6.24 to 6.49 ms, and p99 from 8.5 to 9.9. Raise `relay_above_bytes_per_second` where the sequencer has 10 Gbit/s.
Below the threshold no message changes. An idle cluster and a lone client are far below it, and `peak-loss` is at about half, by calculation. We did not time those.

With 1% loss the sequencer sent 3.07 copies of each stamp there, against 5.05. A stamp that a relay misses is asked for twice.
When one relay is cut off, answers pause for under 4 ms there, and when both are, for under 12 ms. Within 100 ms the sequencer sends three copies again (`Relays.TheLossOfRelaysIsNoOutageAndAddsNoCopies`).
Real servers serve through the loss of each follower in a test, but we did not time that under load.
On separate machines, at about 550,000 a second, the loss of a zone with the leader and a follower [stalled calls for 48 and 130 ms](filling-the-link.md#faults). Whether that follower was a relay was not recorded.

## Two copies

The [patch](relayed-stamps-two-copies.patch) leaves one relay, which serves three replicas. Every commit then waits for a second hop, and stops whenever that one follower pauses.
The relay's link carries four copies, against the sequencer's 4.7 copies' worth, so the limit hardly moves further. And the sequencer's loop was 86% busy, and execution 80%.

## Wrong guesses

- We expected the extra hop to show on loopback. At a million a second, the noise of a full machine is far larger.
- A replica first gave a silent relay 5 ms anew for each piece of news. With the relay dead it then lagged by 10 ms, which at full load is near the point where it turns to its peers.
- The simulator's jitter reorders every datagram, so at 43,000 stamps a second its first figures were 8.3 and 6.3 copies for each stamp. Those were needless repairs, with or without relays.

## What still stands in the way

With three copies the sequencer's tunnel is still 92% busy, and the copies are about half of what it passes. The next stages are close behind: the sequencer's loop is 80% busy, and execution up to 80%.
