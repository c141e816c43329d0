# Reads leave the disk

## The problem

A read was stamped, written to five disks and voted for, like a write. `region-hot` has 300,000 gets a second. A read took as long as the slowest disk of a majority.
And an idle replica wrote 18 GB a day: 50 ticks a second at one page each, plus four lists of the principals a second for each frontend.

## The options

| | for | against |
|---|---|---|
| A leader's lease | no round trip | Safety would rest on clocks and on pauses. Ruled out. |
| The leader reads its speculative state, and the answer waits until that slot is saved | simple, and writes nothing | Under any load the read still waits for the disks. |
| The same, but it waits only if an unsaved slot has touched its name | most reads are quick | Every write must record what it touches. `remaining`, expiries, rights, lists and watches each need a rule. A hot name is always touched. The leader, which is the bottleneck, does the work. |
| **One follower reads its saved state** | The lease machine does not change. Hot names are as quick as any. The leader is spared. | That follower must learn the sync point sooner than the leader's Sync tells it. |

Only the last was built; the others were rejected by argument. [docs/reads.md](../docs/internals/reads.md) has its rules. The sequencer tells reads by their first byte, so the frontends' messages did not change.

## The invariants

1. **Only a sequencer reveals a slot, and only with a certificate.** So `Relay::highest_saved()` is at or above all that this session has revealed, by writes or by reads. A certificate is for a slot after the session's opening entry, so it covers all earlier sessions too.
   It is the highest of *any* view, since a new view's first certificate may cover less.
2. **A batch takes no read after it is first sent.** Its floor and its clock are fixed then. Its clock is strictly above every clock sent in an earlier turn, even if time has not moved.
3. **Whoever confirms could have voted.** `Votes` and `Confirmation` have one condition (`normal()` and `Ledger::may_vote()`), and echo only a clock of the log's session. The quorum is a write's: the leader and a majority of that view's voters, in the certificate's view.
   So a confirmed read is as good as a tick that instant disks had saved, and the models of restarts, generations and members carry over. Hence no later session had been saved when the read came.
4. **A follower's state is a prefix of the saved log whenever it is at or below its sync point and not being rebuilt.** The sync point moves on the sequencer's word only if the digest matches. Jobs run in order, so a read sees exactly the slots that were submitted before it.
5. **`StateMachine::read` changes no state,** whatever bytes it gets.
6. **A session that has lapsed sends no batch.** An accepted loss relies on that, as it does for stamps.
7. **Going through the log is always right,** so every doubt ends there. A Forward is reported as finished only once its reads have left, by either path.

The model finds a stale or unsaved answer for each of ten flaws. An eleventh, a replica that confirms after it has promised a later view, broke nothing at three voters: the later view saves only once a majority has installed it. The code keeps the stricter rule.
The simulator replays the saved log to each result's slot, compares the bytes, holds watches to the annals, and checks the real-time order at the clients.
[A review](bugs/review-of-reads-and-timeouts.md) added a story for a deposed leader's speculative state (4), and a rule for idle ticks.

## What went wrong

Three rules had silently relied on reads being logged. Old stories found two, and a measurement the third.

- **A frontend left a flapping link only if no call at all was answered.** Its own quick lists of the principals now passed a link that lost every write. It counts the losses of reads and of writes apart.
- **Those lists were also the sequencer's probe for a steady loss of stamps.** With one far client, an outage of 20 s took over 100 ms from a lease in 6 seeds of 12. Reads are now logged until a session has answered its backlog, and while a lost batch has not got through.
  Still open: with *every* read logged, 2 seeds of 71 lost 118 and 203 ms. That is the far case of `AllStampsButTicksAreLost…`, with a write as its one call, and other seeds.
  The far case of `LargeStampsAreLost` misses too, in 8 seeds: 211 and 113 ms with every read logged, and 156 ms with only its gauge logged. Its own seed passes.
  In the near case of `LargeResultsAreLost`, an unlogged gauge added up to 21 ms, since it shows the last saved slot's time. So those stories log their gauge.
- **The advised timeout is an average of all calls.** Quick reads lowered it. Reads now count only where writes are rare.

At first the sequencer asked for a confirmation whenever slots were saved less than once a millisecond. That bought little with quick disks, but split each frontend's answers into two datagrams, and two floods that fill 95% of a machine's budget of datagrams then overran it.
It now asks only if that saves a millisecond.

Some twenty stories used reads to fill a log. They run unchanged with `logging_reads()`, which loses the leader's offer.

## Idle ticks

The clock in the stamps stops 95 ms after the last answered slot, and a step is at most 100 ms. Fourteen pages a second are 5 GB a day. So 75 ms is about the only choice, and leaves 20 ms for a late save.
Knowing the next deadline was not needed: a waiter calls every second, a watcher polls, and any request brings lease time up to date. Heartbeats are unchanged.
The cost is that a stuck disk or executor of an *idle* cluster is noticed up to 55 ms later, and that its upkeep, which is capped at 20 ms a batch, runs at about a quarter of the pace.

## Figures

`tidelock bench`, five replicas on one machine that was busy with other work, against 4fa0c282. One run each, unless there are more figures.

| | before | after |
|---|---|---|
| 20,000 gets and 100 writes a second: p50, p99 | 1.16 ms, 11.6 ms | 0.24 ms, 6.2 ms |
| bytes that one replica writes for each operation | 551 | 24 |
| the same, with every sync 200 ms longer: p50, p99 | 772 ms, 3,022 ms | 0.22 ms, 6.5 ms |
| an idle replica's writes, from `/proc/PID/io` over 15 s | 17.9 GB a day | 4.9 GB a day |
| `region-hot` at a fifth of its rates and a fiftieth of its clients: p50 in ms | 8.0, 8.5, 10.4, 8.9 | 10.0, 8.5, 9.3, 7.1 |
| its p99 in ms | 37, 43, 75, 47 | 94, 48, 59, 33 |
| its servers' CPU for each operation, in us | 30.6, 32.7, 35.2, 31.5 | 35.9, 32.2, 33.6, 31.9 |
| its disk bytes for each operation | 222, 216, 209, 217 | 216, 213, 216, 213 |

`region-hot` shows no difference beyond that machine's noise, and has not been run at full size. Its bytes hardly fall, probably because each sync rewrites a page however little it adds.

The simulator has no such noise. With 33,000 writes and 17,000 reads a second, two proxies and 1% loss, over 16 seeds, in ms:

| one way, longest sync | writes' p99, reads logged | unlogged | reads' p50 and p99, logged | unlogged |
|---|---|---|---|---|
| 0.05, 0.3 | 1.77 | 1.75 | 0.77, 1.77 | 0.53, 1.39 |
| 0.5, 0.3 | 8.35 | 8.42 | 3.58, 8.44 | 3.53, 8.31 |
| 0.5, 4 | 18.03 | 17.90 | 7.73, 17.82 | 3.94, 14.68 |

Before the changes to the advised timeout and to asking, the writes' p99 went from 1.76 to 1.76, 8.26 to 8.30 and 17.75 to 18.32, and the reads' was 1.46, 7.53 and 15.08.

The cost is 13 to 31% more datagrams at the sequencer. At that rate one stamp holds a whole round, so the reads' batch, results and answers are extra. That has not been measured with full stamps.
