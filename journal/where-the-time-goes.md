# Where the time goes

The main job is `region-churn`: 830,000 clients offer 985,000 operations a second for 30 s, over five million preloaded leases, with 1% loss.
**On a quiet machine every call completes, at a p99 of 18 to 27 ms against a target of 10. The servers use five to seven times the least CPU that we can count.**
They compute far more than they wait. Each replica's router is 76 to 88% busy, and the servers' 22 cores are nearly full. [The latest runs](#with-a-cheaper-router-and-credit) come last.

## Method

Five replicas, the sequencers and the load generator shared one machine of 32 virtual AMD EPYC cores, which ran nothing else. That is the full load, but not on separate machines.

```sh
build/tidelock bench bench/workloads/region-churn.toml --json --timeline run.csv
```

**Before** is f495e94c, with one execution thread. **Lanes** is the commit that queues the lanes' runs (553707e0). The two differ in other work too, such as cheaper forwarding.
They ran in turn, and these are all the runs. The other three workloads ran once each, with lanes. A † marks a run in which the host took 1% of the machine's time or more.

A throwaway script read each thread's `stat` and `schedstat` in `/proc` once a second. Its window lies within the measured time: 17 s of `region-churn`, 43 s of `region`, and 30 s of the other two, which include most of the outage.

## Requests

The load arrives on a schedule, so a run's length says nothing, and its requests' latencies take the place of the machines' finishing times.
Latencies are in ms from when a call was due. A call that never completes counts until the run's end. No run had a wrong answer, lost a lease or let a belief lapse.

| run | the host took | never completed | p50 | p99 | p99.9 | the last | slow for, s | servers' µs an operation |
|---|---|---|---|---|---|---|---|---|
| the limit | | none | 2 | 3 | | | 0 | 2.3 to 3.1 |
| before, 1† | 9.7% | **11.9%** | 249 | 31,191 | 33,128 | 33,330 | 30 | 15.3 |
| before, 2† | 1.7% | **9.3%** | 147 | 29,301 | 31,941 | 32,239 | 30 | 15.0 |
| before, 3 | 0.03% | none | 23 | 543 | 2,317 | 2,948 | 22.8 | 14.1 |
| lanes, 1† | 5.5% | **0.3%** | 62 | 4,494 | 23,974 | 30,634 | 30 | 16.9 |
| lanes, 2 | 0.04% | none | 8.3 | 42 | 73 | 276 | 4.7 | 17.0 |
| lanes, 3 | 0.03% | none | 7.8 | 33 | 58 | 245 | 4.1 | 16.4 |
| `region`†, 60 s | 1.1% | none | 6.1 | 17 | 33 | 342 | 1.5 | 13.2 |
| `region-zone`, 45 s | 0.06% | 0.005% | 8.0 | 65 | 242 | 40,090 | 5.8 | 14.9 |
| `region-churn-zone`, 45 s | 0.07% | **1.6%** | 39 | 11,024 | 21,940 | 41,816 | 31.8 | 17.6 |

Slow time is the total of the 100 ms windows whose p99 is 20 ms or more. The host disturbed the two commits unequally, so only the runs without a † compare fairly.
An [earlier run with lanes](lanes.md#what-it-gains) had a p99 of 1.1 s.
`region` did worse here than in its three runs at c5e601ed, which had a p50 of 5.1 and a p99 of 9.5 to 10.5. One disturbed run cannot show whether the code got slower.

## The limit

These limits are estimates from earlier entries. The measured figures are from the two quiet runs with lanes, and include spinning. The replicas executed 0.9 requests for each operation.

| CPU | limit | measured | how we counted the limit |
|---|---|---|---|
| one router, µs a request | 0.07 to 0.18 | 1.0 | [seven cache misses](lanes.md#what-is-left) of [10 to 25 ns](execution-cost.md#what-a-prefetch-costs) |
| execution and lanes in five replicas, µs an operation | 0.5 to 1.4 | 7.4, 6.9 | [twelve misses a request](cheaper-requests.md) in each replica |
| the frontends | 1.6 | 4.9, 4.9 | [the roofline of `region`](region-at-ten-ms.md#the-roofline); this mix's datagrams were not counted anew |
| the sequencer | 0.17 | 1.0, 1.0 | the same |
| the five replicas' loops | not counted | 2.4, 2.4 | |
| all servers, with their lesser threads | 2.3 to 3.1 | 17.0, 16.4 | the sum of the three limits for an operation |

The limit on latency is the workload's delay of 0.5 ms on each of four hops: to the frontend, to the replicas, and back. About 2% of calls lose a client's datagram, so p99 includes at least one more round trip of 1 ms.
That leaves out the disk's sync and the time to notice a loss, so no system could quite reach it.

## Threads

Each cell is the mean thread's time in percent: **user code / the kernel / waiting for a core / asleep.** The kernel's share includes sending and receiving.
With lanes, the `execution` thread is the router. Brackets give the number of busy frontends, which are proxies in the last two rows.

| run | `execution` (5) | `lanes` (10) | replicas' loops (5) | frontends | generator (11) | the active sequencer's loop, busy | cores in use |
|---|---|---|---|---|---|---|---|
| before, 1† | 88 / 2 / 0 / 10 |  | 26 / 12 / 4 / 58 | 51 / 16 / 1 / 32 (6) | 47 / 10 / 0 / 43 | 92 | 18.9 |
| before, 2† | 89 / 1 / 0 / 10 |  | 29 / 11 / 6 / 54 | 39 / 16 / 1 / 44 (7) | 46 / 11 / 0 / 43 | 98 | 18.8 |
| before, 3 | 92 / 1 / 0 / 7 |  | 33 / 14 / 6 / 47 | 45 / 24 / 1 / 30 (7) | 39 / 17 / 0 / 44 | 100 | 20.1 |
| lanes, 1† | 81 / 6 / 7 / 6 | 38 / 1 / 11 / 50 | 28 / 11 / 14 / 47 | 54 / 27 / 2 / 17 (5) | 46 / 11 / 0 / 43 | 85 | 22.7 |
| lanes, 2 | 85 / 4 / 2 / 9 | 27 / 1 / 7 / 65 | 32 / 16 / 10 / 42 | 45 / 36 / 2 / 17 (6) | 39 / 22 / 0 / 39 | 96 | 23.6 |
| lanes, 3 | 83 / 4 / 2 / 11 | 24 / 1 / 6 / 69 | 31 / 16 / 8 / 45 | 44 / 36 / 2 / 18 (6) | 38 / 23 / 0 / 39 | 98 | 22.9 |
| `region`† | 60 / 2 / 2 / 36 | 5 / 0 / 2 / 93 | 26 / 18 / 6 / 50 | 43 / 34 / 1 / 22 (7) | 42 / 27 / 0 / 31 | 98 | 20.7 |
| `region-zone` | 48 / 2 / 3 / 47 | 10 / 0 / 4 / 86 | 24 / 17 / 11 / 48 | 38 / 26 / 4 / 32 (6) | 36 / 28 / 0 / 36 | 96 | 19.7 |
| `region-churn-zone` | 71 / 4 / 2 / 23 | 22 / 1 / 6 / 71 | 27 / 13 / 10 / 50 | 34 / 23 / 5 / 38 (6) | 36 / 18 / 0 / 46 | 98 | 20.2 |

The frontends, the sequencer and the lanes spin before they sleep, so their user time overstates their work. Each replica's share of one core, in the order of their processes:

| run | `execution` | both `lanes` threads | loop |
|---|---|---|---|
| before, 1† | 90, 95, 89, 88, 86 | | 36, 49, 35, 34, 35 |
| before, 2† | 86, 86, 96, 91, 91 | | 36, 35, 55, 35, 36 |
| before, 3 | 91, 93, 97, 94, 90 | | 42, 42, 67, 42, 41 |
| lanes, 1† | 87, 89, 86, 87, 87 | 75, 85, 75, 77, 76 | 35, 52, 36, 35, 36 |
| lanes, 2 | 91, 84, 91, 90, 91 | 50, 76, 50, 52, 53 | 44, 63, 43, 43, 43 |
| lanes, 3 | 89, 89, 81, 90, 88 | 41, 45, 71, 46, 44 | 43, 43, 63, 43, 42 |

One replica's loop does about half as much again as the others'. We take it to be the leader, which sends the results. Whenever we sampled a sleeping `execution` thread, it was in `futex`, waiting for another thread.
The replicas wrote 84 to 93 bytes for an operation of `region-churn`, and their snapshot threads took under 0.15 cores together.

## A lost zone

The zone goes at 5 s and returns at 20 s.

| | `region-zone` | `region-churn-zone` |
|---|---|---|
| the longest stall | 73 ms | 34 ms |
| the last replica caught up, after its return | 4.5 s | 5.3 s |
| the first normal second, after the return | 2.7 s | **none in the 25 s that were left** |
| the median window's p99 in each 5 s, ms | 14, 14, 11, 11, 24, 16, 14, 14, 14 | 26, 14, 14, 14, **4,627, 18,209, 13,764, 9,378, 3,408** |

**The hard case is the zone's return, not its loss.** With a third of its tasks and standbys gone, `region-churn-zone` is served at its usual latency.
Once they are back, the routers are 90 to 95% busy, and the backlog never drains.

## Why the last were last

- **In a disturbed run, execution has no slack.** Its threads were 86% busy or more, and the host's theft came on top. Before lanes, over 1% of the calls of a typical window waited until the run ended.
- **In a quiet run with lanes, the tail comes in spells.** The median window's p99 was 11 to 19 ms in every 3 s, and about one window in seven was slow. We did not find what starts a spell.
  The routers have a tenth of their time to work one off, and the replicas' loops and lanes wait for a core 6 to 10% of the time, although eight cores are idle on average.
- **The generator is not the cause.** In those two runs it began its calls at most 1.0 ms late at p99, and its busiest worker worked 59% of the time.

So the machines are busy, and the next step is to give the router less to do. [Lanes](lanes.md#what-is-left) lists the ways.

## With doubt and smaller datagrams

d109f0d8 adds [doubt](doubt-and-rivals.md), [smaller datagrams](small-mtus.md) and [compact Forwards](cpu-outside-execution.md). It ran in turn with f495e94c on another such machine, with no wrong answer or lost lease.

| | f495e94c | d109f0d8 |
|---|---|---|
| `region-churn`, p99 in ms | 25,318 (the host took 0.9%), 20,903†, 5,062 | 4,891†, 57, 76 |
| its calls that never completed | 6.1%, 1.2%†, 0.9% | 0.6%†, none, none |
| `region`, p99 in ms | 63†, 9.1, 12.9 | 115†, 12.1, 9.4 |
| `region-zone`, slow for, s | not run | 25.8†, 5.0, 7.0 |

The tail of `region-churn` is longer than at 553707e0, but so is that of f495e94c here. So these runs do not show whether those changes cost anything.

## With a cheaper router and credit

90536119 adds [a cheaper router](a-cheaper-router.md), [short answers](short-answers.md), [the frontends' credit](one-credit-window.md) and [laggards that yield](yielding-to-the-voters.md). It ran in turn with 6f2bc042.
The host took under 0.1% in every run, and none had a wrong answer or lost a lease. Since then the least hold time has gone from 5 to 10 ms, and the generator has lost a rule for backlogs. Neither was timed.

| | the limit | 6f2bc042 | 90536119 |
|---|---|---|---|
| `region-churn`: p50, ms | 2 | 7.9, 8.0, 7.4 | 7.9, 8.8, 7.2 |
| p99 | 3 | 68, 28, 186 | 19, 27, 18 |
| p99.9 | | 88, 51, 601 | 30, 51, 31 |
| the last call | | 346, 267, 1,055 | 124, 200, 192 |
| servers' µs an operation | 2.3 to 3.1 | 17.0, 17.0, 16.6 | 16.8, 17.0, 16.4 |
| `region`: p50; p99 | 2; 3 | not run | 5.0, 5.2; 8.8, 9.1 |
| `region-hot`: p50; p99 | | not run | 6.2; 37 |
| `region-zone`: slow for, s | | 6.2 | **13.3, 12.4, 8.0** |
| its p99 | | 125 | 30, 35, 30 |
| `region-churn-zone`: slow for; p99 | | not run | 30.7 s; 122 ms |

The mean thread in the three runs of `region-churn`, in percent: **user code / the kernel / waiting for a core.**

| | `execution` (5) | `lanes` (10) | replicas' loops (5) | frontends (6) | the sequencers' loops (2) | generator (10) |
|---|---|---|---|---|---|---|
| 6f2bc042 | 84 / 4 / 2 | 26 / 1 / 7 | 33 / 16 / 9 | 47 / 36 / 2 | 42 / 14 / 11 | 40 / 23 / 0 |
| 90536119 | 82 / 3 / 1 | 25 / 0 / 5 | 33 / 16 / 9 | 47 / 37 / 2 | 43 / 13 / 11 | 42 / 23 / 0 |

- **The tail is shorter, but the typical call and the CPU are the same.** The leader's router went from 82% to 77%, and so works off a pause sooner.
- **The eight idle cores above were the generator's.** The servers' own are full, which is why the loops wait for a core a tenth of the time. With two more, p99 was [16 ms](a-cheaper-router.md#in-a-cluster).
- **A zone's loss is now slow for 1.1 s, where it was 2.1. But its return is slow for longer.** The first 3 to 4 s are as before, and 15 s of scattered slow windows follow, where there had been few.
  We suspect that laggards which yield stay behind, and so keep the cores full for longer. That is not traced, and [later runs](scorecard-at-0.5.md#beside-8d013286) of both commits do not show that the return got slower.

## Not measured

- The time in disk syncs. The journal is written through `io_uring`, so no thread waits for it, and neither the report nor a metric times it.
- A single request's time in each stage, and which kinds of request make up the slowest 1%.
- The 90th percentile of latency, which the report lacks, and the times at which half, 90% and all of the preload or of a backlog were done.
- Separate machines. Their last runs are in [a million on separate machines](a-million-on-separate-machines.md).
