# One credit window in the frontends: tried, and not kept

The frontends still have their fixed windows and their cap on a host. The code that lost is in 39707107, with its tests. 0e14449d is its first form.

## The problem

`Backlog::host_share` limits a host to about 25,600 units a second, times the window's factor, even beside an empty window. A socket of `region-hot`'s crowd needs 30,000.
Meanwhile the windows let 40 ms of work into the log, where due renewals wait behind it. A prototype with one credit window and short answers had taken that workload's p99 from 6.8 s to 13 ms.

## The design

A frontend's ordinary window is its recent rate of answers times a hold time, which is 5 ms plus twice the time to save. Hosts take turns and have no ordinary cap. Urgent calls keep their window and their shares.

The prototype had the sequencer send its time to save, in a field that proxies of 0.4.0 read as a number of hosts. To change no message, this version measures it at the frontend.
But a frontend's latencies include the queue that its own window makes, so the hold time would double without end. That took three more rules:

- The time to save is the shortest latency of the last two spans, of 250 ms or more.
- A full window drains to an eighth at the end of each span. All frontends do so at once, by the sequencer's clock in its heartbeat replies.
- If every write of two rounds takes over twice the hold time, that latency is believed at once.

An idle frontend has a least rate, and a slow start as in TCP.

## In a model

The model is `tests/unit/frontend/credit_test.cc` in 39707107: a queue that serves 400,000 calls a second, with a round trip of 1 ms unless the row says otherwise.

| case | result |
|---|---|
| lasting overload from 1, 3, 6 and 12 frontends | fully busy; the longest call takes 7, 9, 12 and 15 ms once settled |
| six frontends start during that overload | up to 121 ms, for several seconds |
| the group slows to a quarter | up to 118 ms, and 9 ms after 1.5 s |
| round trips of 8 and 100 ms | 97% and 95% busy, but 73% in the first 1.5 s after a step to 100 ms |
| syncs of 4, 15 and 60 ms | 97%, 94% and 100% busy, but 66% in the first 1.2 s after a step to 60 ms |
| 4,000 calls at an idle frontend, with round trips of 1, 10 and 100 ms | 11, 32 and 110 ms; 11, 20 and 110 would be ideal |

These forms failed there:

- **Pauses in the answers as a sign of slow syncs,** as in the sequencer's window. With six frontends the longest call took 937 ms. One frontend's pause may be the others' bunch of calls. That form also kept the least rate for full windows, and the two causes were not told apart.
- **No drain above a hold time of 50 ms** (0e14449d). Twelve frontends passed that bound and never came back: 1,028 ms.
- **A new slow start whenever a longer latency is believed.** Twelve frontends stayed at 1,040 ms.

## With real processes

Both commits ran alternately on a machine of 32 cores, with be2d451c as the old one. The workloads were shortened: `region-hot` to 8 s with 500,000 leases preloaded, `flood` to 6 s, and `narrow-faults` to two faults in 14 s.
**The machine was not quiet.** "Waited" is the time for which its cores waited for their host, of about 2,200 core-seconds in each row. Only the first and the last row are fit to compare.

| run | waited, s | hot: p99, ms | not completed | flood: p50; p99, ms | not completed | narrow: p99, ms; slow, s | not completed |
|---|---|---|---|---|---|---|---|
| old | 8 | 10,678 | 447,290 | 3.1; 15 | 0 | 62; 1.8 | 0 |
| new | 332 | 11,634 | 911,226 | 2,002; 10,555 | 231,782 | 12,942; 14 | 200,311 |
| old | 405 | 16,448 | 1,065,035 | 110; 533 | 0 | 134; 14 | 0 |
| new | 425 | 14,470 | 3,836,000 | 1,269; 10,880 | 144,804 | 1,234; 14 | 4,728 |
| old | 199 | 14,206 | 970,024 | 28; 157 | 0 | 62; 7.0 | 0 |
| new | 40 | 12,162 | 1,474,136 | 28; 388 | 0 | 46; 1.6 | 0 |

No run had a violation, lost a lease or let a belief lapse.

- **Hot names gained nothing.** The load generator was itself 0.4 to 5.7 s late in all six runs, so they say little. At the full rate the prototype's gain came together with short answers, which these runs lack.
- **A flood did far more harm,** in every run. The best new run was worse than an old one that waited five times as long for its cores.
- **A noisy machine made the new code collapse, and not the old,** also with no flood.

## In the simulator

| | old | new |
|---|---|---|
| `lasting-overload`, seeds 1 and 2: calls not completed | 0; 0 | 243; 34 |
| `burst-6`: a dead holder's lease passes on late by, s | 0.47 (seed 2) | 0.04 (the worse of two seeds) |
| `back-pressure`: the same | 0.32 (seed 2) | 0.02 (the worse of two seeds) |
| the sweep's `flood-of-calls`, seeds 5280 and 7968 | normal in time | not normal again in the whole run |
| the sweep's `burst-6`, seed 3712 | normal in time | normal after 1.1 s, where 1 s is allowed |

So the shorter queue does help upkeep in an overload. `slow-standby` and `32-of-64-proxies-die` had late handovers of 0.21 and 0.15 s, which were not compared over more seeds.
Two tests no longer reached the state that they set up, and were not traced: `Backpressure.JournalsFullOfUnsavedEntriesDoNotBlockTheNextView` and `SlowLeader.StaysThoughItsStateMachinePausesAndFollowersRunFarAhead`.

## The wrong guesses

1. **That the shortest latency is the time to save.** On a machine whose processes keep being preempted, a rare call is fast and most are slow. The window then holds less than a usual round trip, the rate falls, and the window falls with it.
   Random stalls added to the model show this. With stalls of 20 ms on average, 5 ms apart, it served 95% of a load of 40% of its capacity; 2 ms apart, 67%. That this is what the real runs met is likely, but was not traced.
2. **That turns are enough against a flood.** They divide one frontend's window fairly. But a credit window lets a flood fill the group and the frontends' cores by design, and every other host's calls then wait for the hold time or longer.
   The old cap keeps a flood so small that no queue forms. The prototype's mild result, a p99 of 7.1 ms against 4.9, was at half the rate.

## What to try next

- Land short answers first, and measure `region-hot` again. It needs a new form of `Get`, or clients that page: the released clients return the holders of one answer.
- Let the sequencer send its usual time to save, in a new extension of its heartbeat reply, and keep today's window where that is absent. The drains and spans then go.
- Keep a limit on a host that is far above the others: for example, let it have more than an equal share only while the usual latency is near the shortest.
- Test with stalls and a full-rate flood before anything else. The model without them, and two seeds of every fleet under an earlier form, all passed.
