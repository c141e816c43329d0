# The scorecard at release 0.5.0

**The target is missed, but `region-churn` no longer collapses.** Its p99 went from 30 s to about 20 ms, though one run in seven had 148. A lost zone is still slow for far over 3 s, and there is no room above a million a second of that mix.

## Method

Four machines of 32 virtual AMD EPYC cores and 128 GiB each ran one set, and nothing else. 8d013286 and the new code took turns, each with its own load generator, so [the generator's gain](a-generator-of-rows.md) is part of the difference.
"Stolen" is the share of the machine's time that its host took. **No run had a violation or lost a live lease,** and no belief lapsed outside an outage.

| set | commit | what follows it in `src/` |
|---|---|---|
| A | 9f0c80d8 | the layout, a histogram of syncs, and what follows B |
| B | 540a82e4 | fixes to failovers, doubt, upkeep and commands; the renames |
| C | a031e3dc | some of those fixes; the renames |
| D | 009aba50 | nothing |

## Beside 8d013286

| p99, with the stolen percent in brackets if over 0.5 | 8d013286 | new |
|---|---|---|
| `peak-loss` (A), ms | 4.3, 3.2, 3.2 | 3.1, 3.1, 3.1 |
| its servers' µs an operation | 40.2, 39.0, 38.5 | 40.1, 40.4, 39.8 |
| the same on 16 cores (A), ms | 3.2; 1,510 (0.7) | 5.2 |
| `region-churn` (B) | 32.5, 28.7, 30.5 s | 20.4, 14.4, 20.3 ms |
| its p50 | 317, 101, 209 ms | 9.4, 6.7, 7.5 ms |
| its calls that never completed | 14%, 6%, 10% | none |
| `region-churn` (D) | not run | 25.5, 21.5, 148 ms |
| its p50 | | 8.4, 8.4, 9.9 ms |
| `region-zone` (D): slow time, s | 25.4 (0.9), 16.8, 25.9 | 12.6, 13.7, 18.8 |
| its p99, ms | 132, 209, 94 | 58, 35, 67 |
| its seconds over 50 ms, at the loss | 1.9, 1.9, 1.9 | 0.6, 0.6, 0.6 |
| the same, at the return | 3.3, 3.5, 2.0 | 1.2, 0.7, 0.7 |
| `region-zone` (C), s | 99 (39), 64 (28), 1.7 (13) | 54 (31), 45 (23), 0.15 (6) |
| its slow time, of 45 s | 45, 45, 45 | 45, 45, 33 |
| its calls that never completed | 2.6%, 1.2%, 0.05% | 20%, 8%, 0.01% |

Set C says little about speed, since its host was overloaded. It does show what a machine with a third too little CPU does: the answers stay right, and **more of the new code's calls never complete.**
We did not trace whether the servers or the generator's rules for giving up cause that. `region-hot` had a p99 of 33 s, 27 s and 63 ms there, with 29, 19 and 12% stolen.

In set D the loss and the return together keep p99 over 50 ms for under 2 s. Nearly all other slow time is windows of 20 to 50 ms. On an earlier machine, fdd21c2e was slow for 11.8 and 6.8 s, where 6f2bc042 had 6.2, 13.0 and 7.7.
The run of `region-churn` at 148 ms was slow in its first 1.4 s, and its logs were not kept. Sets B and D had different machines, so they do not show whether the last fixes cost anything.

## `region`, seven times

| set | p50 ms | p99 ms | p99.9 ms | |
|---|---|---|---|---|
| A | 5.6 | **1,118** | 2,332 | 0.13% stolen. Its logs were not kept. |
| B | 5.5 | 11.2 | 66 | slow in its first second |
| B | 5.4, 5.2, 5.1 | 9.7, 9.3, 9.1 | 13 | |
| B | 5.3 | 19.7 | 152 | all five replicas logged a sync of 54 to 57 ms in the same second |
| B | 5.2 | 11.1 | 20 | all five logged one of 33 to 34 ms |

We guessed that the first run had [a needless change of leader](bugs/tests-for-open-bugs.md#a-leader-that-changes-with-no-fault), and repeated it six times with the logs kept. None changed its view, so that run is unexplained.
The repeats showed another cause of the tail: the five replicas share one disk, so its pauses reach every majority. The two runs of `region-churn` at 20 ms had such a pause too, of 22 and 35 ms, and the third had none.

## The rest, once each (A)

| workload | p50 / p99, ms | other figures | target |
|---|---|---|---|
| `region-churn` | 10.9 / 45 | 0.5% stolen; 3.0 GB a replica | missed |
| `region-hot` | 6.9 / 13.6 | | missed |
| `region-holders` | 6.1 / 14.2 | 0.5% stolen; 4.0 GB | missed |
| `region-zone` | 12.4 / 514 | 1.6% stolen; a stall of 40 ms; slow for 28.6 s | missed |
| `region-churn-zone` | 12.1 / 40 | a stall of 38 ms; slow for 29 s | missed |
| `region-herd` | 4.5 / 118 | slow for 3.9 s; 0.01% incomplete | met |
| `region-burst` | 6.3 / 126 | slow for 5.7 s | met |
| `region-catch-up` | 5.4 / 13.1 | caught up in 9.3 s | met |
| `shared-sockets` at 750,000 | 1.8 / 4.6 | | met |
| `capacity` at 1.25 million | 2.1 / 334 | 3.3% stolen | missed |
| at 2 million | 24 / 1,832 | 1.3% stolen; all complete | missed |
| at 2.5 million | 1,221 / 30,508 | 2.5% stolen; 2.35 million served | missed |
| `region-churn` at 1.5 times its rate | 1,720 / 33,613 | 4.8% stolen; 926,000 served | missed |
| at twice | 4,535 / 35,266 | 3.5% stolen; 880,000 served | missed |
| `pauses` | 1.4 / 18.5 | | met |
| `narrow-peak` | 5.0 / 15.1 | p99 is 3.02 times p50 | missed |
| `crashes` | 1.2 / 11 | a stall of 13 ms; recovery in 200 ms | met |
| `freezes` | 1.1 / 40 | a stall of 56 ms; recovery in 500 ms | met |
| `narrow-faults` | 4.8 / 34 | slow for 3.8 s; recovery in 9.5 s | missed |
| `bare-majority`; `catch-up` | 1.2 / 5.6; 1.0 / 2.4 | | met |
| `outage` | 1.1 / 3,062 | drained in 0.3 s; slow for 3.3 s | met |
| `narrow-outage` | 5.4 / 27,194 | drained in 5.0 s; slow for 10.9 s; recovery in 27.6 s | missed |
| `narrow-burst` | 5.5 / 199 | 1.35 datagrams an operation at worst | met |
| `overload` | 4.0 / 1,857 | 3.62 at worst; the generator was as late | missed |
| `flood` | 4.4 / 19 | 13 times the bare p99 | missed |
| `holders`; `holders-mixed` | 0.9 / 2.3; 0.9 / 2.0 | 0.19 requests an operation; 0.26 datagrams | met |
| `blackout` | 1.4 / 2,487 | 2% stolen; a stall of 1.3 s; recovery in 13.8 s | missed |

**What is full.** In `region-churn` an operation takes 16 to 17 µs of the servers' CPU, against a [roofline](where-the-time-goes.md) of 2.3 to 3.1. A million a second thus takes 17 of their 22 cores, and each replica's router is the busiest thread.
On separate machines [the sequencer's link](separate-machines-at-version-4.md) fills first.
