# No lasting outage, and no needless failover

**The problem.** At 02c6d6f, [the failure detector](failure-detector.md) erred both ways. Two unfit leaders could take turns for
ever, and nothing replaced a leader that was short of CPU. Yet a cold start deposed 8 to 14 leaders that were only replaying
their logs. Seven special cases failed no test, and "nothing is answered" had five definitions.

**The choice.** A server is replaced only on evidence that another would do better. `AnswerTimer` is the one definition of a stall; a
frontend now judges only whether it hears the sequencer. A special case stays only if a story fails without it.
[The rules](../docs/internals/replication.md#failure-detection). The simulated fleet now recovers from a crash of all replicas, or a power cut, in one view (six runs of six).

The rates below are of forced trials (`tidelock-sim --trial`), with the storm before each trial cut to 50 ms. "Partitions" are 12,800 partial partitions
with the shipped timings, each with 40% of the links cut after a second of failed elections. One is slow if service takes over 1.9 s to return.

## The special cases

| special case at 02c6d6f | now | with it | without it |
|---|---|---|---|
| After an unfit leader, the others' backoff is constant. | removed | an outage for ever (`Failover.TwoUnfitLeadersDoNotTakeTurns`) | |
| The backoff is random, and doubles. | replaced by a sum, see below | 3 slow partitions | 2 |
| A promise to another replica clears the memory of a replaced sequencer. | removed | 2 slow partitions, with all three | the same 2 |
| A sequencer that must go is not the leader's own fault. | removed | | |
| A candidate's own doubt of the sequencer's clock is enough. | removed | | |
| Time in which no slot waits is no stall. | kept, in the definition | no failover | a failover at each rare tick (`Failover.RareTicksCauseNone`) |
| A leader's resignation does not stretch its followers' timeouts. | kept | 2 slow partitions | 18 slow, and 2 over 10 s (`Failover.LeadersThatStepDownDoNotStretch…`) |

Two more have come, each with a story: a leader that still replays its log is making progress, and so are full journals that wait for their snapshots.
The detector has more lines than before, about 1,040 for 860, because it has two more rules.

## The order of standing

A flat backoff was simplest, and passed the partitions: 2 were slow. But 1 of 17,000 ordinary seeds (22000009722 at a312371) then had no leader for 10 s.
Two replicas had stepped down, and so waited three timeouts. The third had a replaced disk, lost every election, waited one timeout, and always stood first.

Now a replica's backoffs add up, to at most eight timeouts, so whoever keeps failing soon stands last (40096ab). A limit of five timeouts gave the same 2 slow
partitions. Nothing is random: each replica's turn is counted from the last candidate, so equal backoffs take turns.

## A leader that is short of CPU

A leader whose executor lags cannot simply step down, since it lags in every burst. So each replica measures the share of time in which it cannot run, and the leader
compares. Of 2,906 trials each:

| what is measured | a starved leader stays | equally starved replicas fail over |
|---|---|---|
| how long stamps wait in the socket, by the sequencer's clock (c86d7dc) | 32 | not run |
| that, and how late the timers are | 12 | 0 |
| the same, counted twice, since work arrives half way through a pause | 1 | 11 |
| how late the timers are, with a turn every 2 ms after any sign of a pause (a312371) | 0 | 0 |

The first three measure the pauses *in which work arrived*. Flow control holds stamps back from a slow leader, so it read 20% where it lacked 80%. And a leader has more timers
than a follower, so under a light load it read three times as much on an equal machine. A slow sequencer clock also looked like starvation. The fourth samples all replicas alike, and
costs an idle replica nothing until it is paused. On real processes that ran for 3 ms of every 15, it replaced the leader once in each of three runs, and in none of three without the fault.

The leader must be starved in the latest timeout too. A restarted follower has no past to compare with, and 3 of 22,000 seeds deposed a leader for its past.

## Equally slow disks

At 02c6d6f, 8 of 3,126 loaded trials changed the leader, mostly because a large batch took several writes and so looked like a slow disk.

- *Timing one write of the device* was built, and removed again (2ed65af). Flow control now keeps batches small, and 0 of 15,500 trials fail without it.
- *The trial was unfair* in 3 of 2,906. It slowed the disks after the followers had synced a slot and before the leader had, and a full window let no later slot through.
  The leader's disk was then the only slow one that anybody could see. The trial now begins when no follower is ahead.

## Found by forcing the other trials

- *A replaced sequencer that never learned of it* (2 of 3,883 lasting faults). Replicas told it only in reply to a heartbeat, and a sequencer that
  keeps stamping sends none. If its frontend could not reach the new sequencer, that frontend deferred its clients for seconds. Now an old stamp draws the same reply.
- *A bound in seconds on a wait in writes* (4 of 10,424 loaded trials of a slow disk in a bare majority). The newcomer got its fair turns, which take up to 54 writes with the smallest
  windows. The bound of 10 s allowed 200 writes at the shortest timeout, and 42 at the longest. It is now 80 writes at each.

## Found in a million seeds

Both were fixed in 6868a4a.

**A stall that a flapping link hid for ever** (74200318872 at a1eaea2). The leader *restarted* its stall timer whenever no replica reached a sequencer.
With that seed's timings, acknowledgements were 80 ms apart and counted for less, so this was true for a moment in every 80 ms. A leader that was itself cut off
from the sequencers never stepped down. The shipped timings need lost acknowledgements for the same effect, which the story supplies.

| option | verdict |
|---|---|
| Let acknowledgements count for longer, or smooth the signal. | Not tried. A link that flaps more slowly would still hide the stall. |
| Remove the exception. | Leaders would take turns through every outage of the sequencers (`Progress.ALeaderKeepsItsOffice…`). |
| **Pause the timer.** | Chosen. The moments in which a failover could help add up, however the link flaps. |

Of 15,500 forced partial partitions with such timings (heartbeats of 30 ms, ticks of 80 ms, `offer_interval` and `fresh_for` both 72 ms), 33 stood still for 10 s before, and none after.
The story is `Failover.ALeaderThatReachesNoSequencerStepsDown…`.

**A sequencer that was "silent" while the leader heard it** (74200052800). After an outage, the sequencer's machine served the clients too, and its send queue overflowed.
For 50 ms the leader got no live stamp and no heartbeat, but it did get repeated stamps and requests for results. Those now count as signs of life. If the loss lasts,
the rule for unanswered requests replaces the sequencer after 150 ms. Of 600 fleets with an outage of 5 s, 13 replaced a sequencer as silent before, and 1 after.
The story is `Failover.ASequencerThatStillRepairsStampsIsNotSilent`.

**Not covered.** The tests of the bench run at the default timeout on a machine of any speed, so they do not assert that no view began. The simulated fleet does, for the same scenarios.
