# One failure detector

**The problem.** Ten rules judged health, each added for one failing seed, and none asked whether clients get
answers. A review dropped the leader's datagrams over 1400 bytes, and the service stopped for good while
`status` said "serving". It also counted 132 hard-coded numbers, and removed 17 special cases without failing
a test. And no log said why a failover had happened.

**The choice.** The sequencer's heartbeat says how far requests are *answered*, and one pure function,
`health/rules.cc`, turns what a replica has heard into an action, a reason and a deadline.
[The rules](../docs/internals/replication.md#failure-detection).

| | before | now |
|---|---|---|
| rules | 10, in six classes | 7 in one function; the controller's `Watchdog` is still apart, with 2 |
| constants of detection, election and the controller | 45, none varied by the simulator | 29: 18 ratios in `timing.h`, all varied, and 11 named counts in `health/` |
| lines, without the `Watchdog` | about 620 | about 890 |

The other 87 of the 132 numbers were for retransmission, overload and clients, and this change left them.
There are more lines than before: the observations are now plain data, and reasons and write times are new.

## What was decided

- **Followers judge only silence.** The leader judges everything else, including its own disk, because only it
  knows what a majority reports. A follower's timer for a slow leader could not tell one slow disk from five.
- **Nobody tries to prove whose fault a stall is.** Lost results look the same from both ends of the link. The
  leader replaces the sequencer, and steps down if the stall returns. That costs a faulty leader 150 ms more.
- **The survey went.** It pinged only during a stall, so it could not tell `status` whether a standby could
  take over. Now replicas acknowledge every sequencer all the time, which serves both purposes.
- **Of the 17 special cases,** 8 went with the old rules, 2 were deleted (a second call of the snapshotter, and a
  wait before fetching a snapshot), and 6 have a story and a deliberate bug in `tests/mutants`. The last is no
  special case any more: a candidate must know its log's session before it opens the next.

## What failed

- *A full journal as a slow disk.* It would have spared a session change. But when all journals are full of
  unsaved entries, only a view change helps, and candidates then waited for ever.
- *Counting a no-op as an answer.* A sequencer whose large stamps are lost has every slot answered.
  `LostBatches` holds the signal back until a batch that is as large gets through.
- *A standby that takes over when two frontends complain.* Under a partial partition the sequencers took turns for
  ever, in 24 of 8,000 seeds. Now the leader decides, at most once in 3.2 s.
- *Recomputing the election delay at every turn.* When a penalty ended for all replicas at once, all stood at once.

## Measured

The longest stall over 20 phases of the heartbeat, in simulated time (`Stall.*` in `failover_test.cc`):

| | before | now |
|---|---|---|
| the leader is killed | 16.8 ms | 16.9 ms |
| the sequencer is killed | 31.8 ms | 16.7 ms, since the leader now probes an overdue sequencer |
| the leader freezes | 51.9 ms | 52.0 ms |
| the sequencer freezes | 51.4 ms | 51.4 ms |

[needless-failovers](needless-failovers.md) tells what changed afterwards.

**Not covered.** Rule 7 needs complaints from two servers. While two or more frontends stay cut off from every
sequencer, it changes the session every 3.2 s, to no purpose. A fault in large datagrams shows only once a large
datagram is sent.
