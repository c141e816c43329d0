# Speed at release 0.6.0

**No target was met, except that `peak-loss` has the same p99.** On one machine the p99 of `region-churn` fell from 27 to 31 ms to 16 to 17, against a target of 10.
On separate machines 654,000 to 814,000 operations a second complete, where 0.5.0 completed 488,000 to 560,000. A zone's return and the ceiling on one machine did not improve.

## Method

9f0c80d8 and **749dd505** ran in turn, three times each, on one machine of 32 virtual AMD EPYC cores that ran nothing else. These are all the runs, in order. None had a wrong answer, lost a lease or let a belief lapse.

```sh
build/tidelock bench bench/workloads/NAME.toml --json
```

The runs at `--rate-factor 1.5` were shortened from 30 s to 15 s, which flatters an overload. The others had their full size.
A † marks the two runs that the host disturbed: it took 17.7% of the time in `region-churn`, and 5.6% in `region-zone`. **Leave those out of any comparison.** In all others it took 0.13% or less.

749dd505 is not the release. It still has a [follower's shortcut](slow-followers.md#the-shortcut-which-is-not-in-the-product), which these workloads never reach, and lacks later fixes, such as a credit for each principal (bb991b93).

## The targets

| | target | 9f0c80d8 | now | |
|---|---|---|---|---|
| `region-churn`: p99, ms | 10 | 29,762†, 30.8, 27.0 | 15.6, 16.3, 17.3 | missed |
| its servers' CPU, µs an operation | 11 | 19.6†, 17.0, 16.4 | 15.7, 15.3, 16.2 | missed |
| the same at 1.5: calls that never completed, of about 21 million | none | 946,000, 1,263,000, 2,191,000 | 1,266,000, 842,000, 1,247,000 | missed |
| its p99, s | 0.02 | 15.4, 16.2, 17.0 | 15.3, 14.4, 16.1 | missed |
| `region-zone`: slow for, s | 3 | 38.4†, 6.8, 8.5 | 8.3, 7.8, 10.1 | missed |
| `peak-loss`: p99, ms | no worse | 2.65, 2.78, 3.35 | 2.67, 2.61, 2.88 | met, but see its p99.9 |
| [separate machines](filling-the-link.md#at-full-size), `region-churn`, at f4fb08f1: completed a second | 1,000,000 | 560,000, 488,000 | 654,000, 814,000 | missed |
| sequencers replaced there | none | 3, 5 | 4, 0 | missed |
| [`region-sockets`](credit-for-clients.md#with-and-without-it), at 1.6 times its ceiling of 585,000 | 95% at twice the ceiling | not run in turn | 68 to 88%, with no lapse | missed |

The last three rows are from other machines and commits. The other figures of the runs on one machine:

| | | 9f0c80d8 | 749dd505 |
|---|---|---|---|
| `region-churn` | completed, thousands a second | 758†, 989, 989 | 989, 989, 989 |
| | calls that never completed | 3,464,141†, 0, 0 | 0, 0, 0 |
| | p50, ms | 72†, 8.6, 7.8 | 6.5, 6.7, 7.6 |
| | p99.9, ms | 30,471†, 71, 53 | 26, 26, 24 |
| | the generator was late at p99, ms | 27†, 1.1, 1.2 | 0.8, 1.0, 1.4 |
| the same at 1.5 | completed, thousands a second | 1,347, 1,317, 1,227 | 1,318, 1,346, 1,304 |
| | p50, ms | 57, 127, 203 | 76, 60, 87 |
| | CPU, µs | 12.7, 13.6, 14.4 | 13.6, 13.3, 13.8 |
| `region-zone` | p50, ms | 18.3†, 8.6, 8.7 | 9.0, 8.9, 9.4 |
| | p99, ms | 2,680†, 25, 30 | 27, 32, 33 |
| | p99.9, ms | 40,202†, 104, 88 | 100, 93, 177 |
| | the longest stall, ms | 13†, 54, 49 | 59, 29, 65 |
| | never completed | 0.14%†, then under 0.005% | 0.01% in each |
| | CPU, µs | 15.0†, 15.4, 15.3 | 14.8, 14.8, 15.0 |
| `peak-loss` | p50, ms | 1.08, 1.13, 1.21 | 1.07, 1.06, 1.14 |
| | p99.9, ms | 5.4, 7.9, 6.9 | **9.3, 8.1, 9.4** |
| | p99 over [the floor's](../bench/floor), which ran just before | 1.28, 1.53, 1.34 | 2.07, 2.06, 1.19 |
| | CPU, µs | 37.2, 37.5, 38.8 | 38.0, 37.5, 38.2 |

The p99.9 of `peak-loss` was higher in all three runs, and the p50 of `region-zone` a little higher. We traced neither. The floor's own p99 varied from 1.3 to 2.5 ms, which is what moves that ratio.

## Where the time goes

[The limit](where-the-time-goes.md#the-limit) of `region-churn` is a p50 of 2 ms, a p99 of 3 ms, and 2.3 to 3.1 µs of CPU. So the servers use five to seven times the least CPU, and the p99 is over five times the least.

A throwaway script read each thread's `stat` and `schedstat` from 35 to 45 s after the start of each run. A cell is the mean thread's time in percent: **user code / the kernel / waiting for a core.** It slept for the rest.
Only threads that were at least 3% busy count, and brackets give their number where it varies.

| run | `execution` (5) | its busiest | `lanes` | replicas' loops (5) | frontends | the sequencers' loops (2) | generator (11) |
|---|---|---|---|---|---|---|---|
| 9f0c80d8, 1† | 56 / 4 / 3 | 62 | 13 / 1 / 5 (10) | 14 / 14 / 8 | 38 / 14 / 2 (6) | 22 / 12 / 9 | 38 / 9 / 0 |
| 2 | 82 / 2 / 1 | 87 | 25 / 1 / 5 (10) | 32 / 15 / 8 | 44 / 29 / 2 (7) | 43 / 12 / 11 | 38 / 20 / 0 |
| 3 | 79 / 3 / 1 | 84 | 23 / 1 / 5 (10) | 32 / 16 / 8 | 48 / 33 / 2 (6) | 43 / 12 / 11 | 39 / 21 / 0 |
| 749dd505, 1 | 82 / 2 / 1 | 95 | 19 / 0 / 3 (7) | 33 / 17 / 6 | 42 / 31 / 1 (7) | 41 / 15 / 7 | 36 / 21 / 0 |
| 2 | 81 / 2 / 0 | 93 | 22 / 1 / 3 (5) | 33 / 16 / 7 | 45 / 30 / 1 (6) | 42 / 14 / 7 | 37 / 21 / 0 |
| 3 | 83 / 2 / 1 | 97 | 25 / 1 / 3 (6) | 34 / 18 / 6 | 49 / 35 / 2 (6) | 41 / 15 / 8 | 42 / 22 / 0 |

| cores in the quiet runs, or µs an operation | the limit | 9f0c80d8 | 749dd505 |
|---|---|---|---|
| execution and lanes | 0.5 to 1.4 | 6.8, 6.5 | 5.6, 5.4, 5.9 |
| frontends, which spin | 1.6 | 5.1, 4.8 | 5.1, 4.5, 5.1 |
| the replicas' loops | not counted | 2.4, 2.4 | 2.5, 2.5, 2.6 |
| the sequencers' loops, which spin | 0.17 | 1.1, 1.1 | 1.1, 1.1, 1.1 |

**The whole saving is in the lanes.** The `execution` threads are as busy as before, and the busiest is fuller. We take that one for a follower, which now does its lanes' work itself, but the script did not record roles.

## Each change's own gain

These are from each entry's own runs. Their workloads and machines differ, so they do not add up.

| change | measured on | without | with |
|---|---|---|---|
| [No repair is repeated within a round trip](filling-the-link.md#the-changes-one-by-one) | separate machines, completed a second, one run each | 392,000 | 601,000 |
| [The link's window](filling-the-link.md#the-changes-one-by-one) | the same; datagrams dropped a second | 601,000; 38,000 | 623,000; 100 |
| [Three copies, and relays](relayed-stamps.md#measurements) | the same, completed a second | 623,000, 675,000 | 896,000 |
| [Credit for clients](credit-for-clients.md#with-and-without-it) | a shortened `region-sockets`, thousands a second | 190, 332, 349 | 395, 490, 512 |
| [Proxies that doze](patient-frontends.md#whole-runs), with that entry's smaller changes | six proxies, the servers' µs an operation | 15.1, 14.3, 14.2 | 13.5, 13.2, 13.4 |
| [Fewer cache lines](fewer-cache-lines.md#what-we-changed) | execution's time in a replay of `region-churn`; of `region-hot` | | -20%; -4 to -7% |
| [That, and followers without threads](fewer-cache-lines.md#in-a-cluster) | the cores of execution and lanes, one run each | 6.0 | 4.9 |
| [One fetcher](one-fetcher.md#on-real-processes) | two followers catch up over 1 Gbit/s | 4% of the writes, for 22 s | 57 to 70%, for 5 s |
| [A bound on a follower's backlog](slow-followers.md#each-changes-gain) | the memory that a hung follower gains over 400 MB of writes | 525 MB | 24 MB |

## What stands in the way

| target | the obstacle | the measurement |
|---|---|---|
| a p99 of 10 ms | Execution has little time to work off a pause, and the median call already takes 7 ms. | Its threads are 83 to 85% busy, and the busiest 93 to 97%. The loops wait for a core 6 to 8% of the time. We did not trace the slowest calls. |
| 11 µs | Five replicas wait for memory, and the frontends send and spin. | Execution [cannot go much below 4 µs](fewer-cache-lines.md#what-stands-in-the-way) with these tables. Dozing frontends [still took 3.5 to 4.0 cores](patient-frontends.md#what-stands-in-the-way), and lengthened the tail. With the loops' 3.6 that is over 11. |
| 1.5 million a second | Probably execution. | 1.30 to 1.35 million complete. In [one disturbed run](patient-frontends.md#what-stands-in-the-way) at that load, each execution thread took 0.7 to 0.8 of a core, and each dozing frontend 0.4 or less. |
| a zone in 3 s | Not traced. An earlier entry found that [most of the slow time follows the return](where-the-time-goes.md#with-a-cheaper-router-and-credit). | The stall is at most 65 ms, and the whole run's p99 is 27 to 33 ms, where 20 counts as slow. An empty replica [catches up no faster](one-fetcher.md#on-real-processes) on one machine. |
| a million on separate machines | [Three stages together](filling-the-link.md#where-the-time-goes), on noisy hosts. | The sequencer's tunnel is 85 to 92% busy, and its loop and the followers' execution about 80%. Two copies gained only 7%. |
| no failover there | A starved majority costs a healthy sequencer its session. Not traced. | [Four replacements](filling-the-link.md#at-full-size) in a run whose replicas lost 3.6, 2.8 and 1.6 cores to their hosts. |
| 95% in an overload | [The least credit is one call, and critical threads wait for cores](credit-for-clients.md#what-stands-in-the-way). | In one glance the leader's execution waited 39% of the time, and its loop 49%. With 4,000 lone clients in the simulator, half of the capacity completes. |

## Not measured

- `region-churn-zone`, one client and an idle cluster, which have targets too. Nor `region`, `region-hot` or any other workload.
- Twice a ceiling on real processes.
- The threads at 1.5 times the load or in `region-zone`, and the changes of leader in these runs.
- The time in disk syncs, and a single request's time in each stage.
