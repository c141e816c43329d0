# One credit window in the frontends

A frontend's ordinary window is its recent rate of answers times a hold time that the sequencer sets. Hosts take turns, and only a flood has a lasting limit.
[A first attempt](#the-first-attempt) was reverted, and its failures shaped this one. [frontends.md](../docs/internals/frontends.md#the-six-rules) has the rules.

## The problem

Each host had an equal share of a fixed window. That limited it to about 25,600 units a second, times the window's factor, even beside an empty window. A socket of `region-hot`'s crowd needs 30,000.
Without that cap, the windows let 40 ms of work into the log, where due renewals wait behind it.

## The hold time

The hold must exceed a call's journey, or the rate and the window pull each other down. It must not follow the windows' own queue, or it grows without end.
A vote does not wait for execution, so the sequencer's time to save leaves out the usual queue. `HoldTime` takes that, or the pause between answers if it is longer.

- **Each moment counts alike.** The shortest latency, or a mean over answers, describes only the brief times in which a stalling machine is fast. That was the first attempt's collapse.
- **It is the lesser of two periods of 100 ms,** so one stall does not widen the window just as its backlog comes.
- **The heartbeats' round trip is added** for each frontend. It includes that frontend's distance and its waits for a core.
- **If the queue is in the save itself,** as on a full network or with too few cores, the hold grows until the old window bounds it. A bound of 10 ms on that growth changed nothing in `narrow-faults`. Failing towards the old behaviour is the safe side.

A sequencer of 0.4.0, and one on a detour, send no hold time, and the frontend then uses its whole window.

## The limit on a host

These runs were on 32 cores with a prototype that had switches. Workloads were shortened to 6 to 12 s, with 300,000 leases preloaded. Each cell is one run, and † marks over 2% steal.

| a host may have | `flood`: others' p50; p99, ms | `region-hot`: p99, ms |
|---|---|---|
| an equal share, with no credit, much as before | 2.6; 12, and 5.8; 40† | |
| anything, with no credit | | 26 |
| anything until its queue overflows | 15; 76†, and 22; 115 | 31† |
| an equal share, doubling every 200 ms until it overflows | 5.3; 92† | 4,982†, and 54,633 never completed |
| the same, from a sixteenth of the credit | 5.1; 31 | 19 |
| the same, from a 64th of the credit | 2.4; 20 | |

- **A flood that is served never overflows its queue.** It fills the cores first, and no window helps with that. So a flood must be held from its first moment.
- **A large host must not be held at all.** On a nearly full machine, the backlog of one throttled second did not drain. That run was not traced.
- **So size tells them apart first.** A flood is several times all the other hosts together, and a gateway is one of several. A host may always have as much in flight as all the others.
- **Then behaviour does.** A client bounds its open calls, so it waits at its share without overflowing, and the share doubles each second. A flood overflows within about 200 ms, and keeps the equal share.

A flood from two or more addresses counts as load unless it overflows: each address may match the others. It gets only its turns, and due renewals keep their own window.
Before, each address was held to an equal share, as each gateway was. No rule at one frontend can tell those two apart.

A call that waits briefly for the window is no longer deferred at once. The window is now often full for a moment, and each such call would cost two replies. `Backlog::expected_wait` decides.

## How tight the credit is

Two sets of constants ran on 32 cores, with the shortened workloads. The **loose** one has a hold of 5 ms plus twice the journey, and 25,600 units a second above the measured rate.
The **tight** one has one and a half times the journey, and 6,400. The loose runs are of that prototype, whose limit on a host differed. The tight ones have today's.
Today's constants are the loose ones with 10 ms in place of 5, for the reason below.
**So today's exact combination has not run on a quiet machine.** Each figure is one run, and † marks over 1% steal.

| | no credit | loose | tight |
|---|---|---|---|
| `region-hot`, with short answers: p99, ms | 34†; 26† with no cap | 19; 31† | 56; 4,214† |
| a burst beyond a slowed execution: due renewals' p50; p99, ms | 10; 17 | 17; 27 | 11; 19 |
| the same: slow for, s | 6.2 | 5.4 | 5.5 |
| `region-burst`: slow for, s | 8.0 | 5.3 | 6.3 |
| the same: due renewals' p99, ms | 21 | 49 | 49 |
| three faults of `narrow-faults`: slow for, s | 2.1; 2.2 | 3.7† | 1.5 |
| `flood`: others' p99, ms | 15; 40† | 20† | 18; 43† |
| the simulator's `lasting-overload`: calls not completed | 0 | 0 | 54 to 128 |

- **Short answers alone end `region-hot`'s collapse.** No run met its p99 of 10 ms, and the servers' cores were nearly full.
- **A tight credit throttles a busy machine.** Execution's waits for a core are in a call's latency but not in the hold. That is the likely cause, and it was not traced.
- **The loose credit still cost throughput on a full network.** In `lasting-overload`, seeds 1 to 3, the worst p50 was 565 to 619 ms, against 471 to 523 with no credit, and one seed left 138 calls incomplete.
  With 10 ms in place of 5 it is 453 to 468, and all complete. The price is a longer log in an overload: 19 ms in the model with six frontends. So due renewals probably miss their target of 25 ms at twice the ceiling.
- **Due renewals are slower in a burst than under the old cap,** which kept the log short by leaving capacity unused. In `region-burst` the cores were full, so the queue was in the save, and the hold grew.
- **Noise no longer collapses it.** On a machine with a load of 70 to 80, at a fifth of the rate, the tight form completed every call of `region-hot` at a p99 of 75 and 140 ms. 0.4.0's rules, with long answers, took 2.7 and 4.7 s.
  `flood`'s fleet without its flood had 172 and 54 ms, against 79 and 81.

## Two old misses in the simulator

**`flood-of-calls`** failed only when the flood had one target. That proxy's core was full of deferrals and refusals, since a send costs two and a half times a read. The earlier search had looked only at the networks.
A frontend that is behind now sends a flood only its answers. Ten seeds of ten then passed, where two or three had failed.

**`burst-3`** fills the sequencer's network, which the smaller datagrams had brought 15% nearer. Its send queue drops stamps, and the trace shows repairs rising twentyfold. The late handover comes when the link recovers, so lost batches probably raised doubt.
No window was at fault, which is why a larger one had changed nothing. Most of that link's datagrams are paid for each round, and a full network shows in no socket, so batches did not grow.
So the sequencer was made to linger for as long as saves queue, up to four times its usual linger. These runs had the tight credit.

| the linger is at least | handovers over 100 ms late | the latest, s |
|---|---|---|
| as today | 3 of 6 seeds | 0.64 |
| an eighth; a quarter; half of the usual save less the least | 3; 3; 1 of 6 | 0.44; 0.28; 0.48 |
| all of that | 0 of 6 | 0.04, but a calm fleet's p99 passed 10 ms |
| the usual save less twice the least | 5 of 10 | 0.42 |
| the usual save less the least, once that exceeds the least | 0 of 10 | 0.06 |

The last row mends the burst, and is **not kept.** Two beliefs lapsed in `Stranded.ProxiesWhoseNetworksAreFull…`, which was not traced, and the row above it gained nothing in `narrow-faults`. Begin there: it is three lines in `Stamper::linger`, and the stamps of a round must grow with the linger.

**A proxy that is 80% busy when its twin is cut off** stays congested at some of ten seeds. With a least hold of 5 ms none did, but with 10 ms it is back, so that known issue stays.

## Upkeep

A hand-off, an adopter's poll and a gang's poll were ordinary calls, and [making them urgent starved renewals](bugs/upkeep-behind-a-backlog.md). The frontend now reads that rank from the request, so released clients and the gateway have it too.
Upkeep shares the ordinary window and rate, and has a line of its own in which hosts take turns. It gets at most half of its principal's turns, since any client can forge it. A call that need not wait keeps its place, so a calm connection's calls stay in order.

An adoption through a gateway, beside a crowd at a rate of 200, now succeeded in 3 of 9 runs. In the others one poll still waited about 5 s. The likely cause is the debt of a frontend whose share of the rate was briefly near zero, since each unit then costs a second. That issue stays open.

## What is left

- The sequencer's window, the urgent window and shares, and the growth of the equal share with latency all stay. They bound due renewals, old proxies and floods, which the credit does not.
- A host's due renewals are still capped, so the known issues about many holders behind one address remain.

## The first attempt

Its code is in 39707107, with its tests. 0e14449d is its first form.

### Its design

A frontend's ordinary window is its recent rate of answers times a hold time, which is 5 ms plus twice the time to save. Hosts take turns and have no ordinary cap. Urgent calls keep their window and their shares.

The prototype had the sequencer send its time to save, in a field that proxies of 0.4.0 read as a number of hosts. To change no message, this version measures it at the frontend.
But a frontend's latencies include the queue that its own window makes, so the hold time would double without end. That took three more rules:

- The time to save is the shortest latency of the last two spans, of 250 ms or more.
- A full window drains to an eighth at the end of each span. All frontends do so at once, by the sequencer's clock in its heartbeat replies.
- If every write of two rounds takes over twice the hold time, that latency is believed at once.

An idle frontend has a least rate, and a slow start as in TCP.

### In a model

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

### With real processes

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

### In the simulator

| | old | new |
|---|---|---|
| `lasting-overload`, seeds 1 and 2: calls not completed | 0; 0 | 243; 34 |
| `burst-6`: a dead holder's lease passes on late by, s | 0.47 (seed 2) | 0.04 (the worse of two seeds) |
| `back-pressure`: the same | 0.32 (seed 2) | 0.02 (the worse of two seeds) |
| the sweep's `flood-of-calls`, seeds 5280 and 7968 | normal in time | not normal again in the whole run |
| the sweep's `burst-6`, seed 3712 | normal in time | normal after 1.1 s, where 1 s is allowed |

So the shorter queue does help upkeep in an overload. `slow-standby` and `32-of-64-proxies-die` had late handovers of 0.21 and 0.15 s, which were not compared over more seeds.
Two tests no longer reached the state that they set up, and were not traced: `Backpressure.WalsFullOfUncommittedEntriesDoNotBlockTheNextView` and `SlowLeader.StaysThoughItsStateMachinePausesAndFollowersRunFarAhead`.

### The wrong guesses

1. **That the shortest latency is the time to save.** On a machine whose processes keep being preempted, a rare call is fast and most are slow. The window then holds less than a usual round trip, the rate falls, and the window falls with it.
   Random stalls added to the model show this. With stalls of 20 ms on average, 5 ms apart, it served 95% of a load of 40% of its capacity; 2 ms apart, 67%. That this is what the real runs met is likely, but was not traced.
2. **That turns are enough against a flood.** They divide one frontend's window fairly. But a credit window lets a flood fill the group and the frontends' cores by design, and every other host's calls then wait for the hold time or longer.
   The old cap keeps a flood so small that no queue forms. The prototype's mild result, a p99 of 7.1 ms against 4.9, was at half the rate.
