# A cheaper router

## The problem

With [lanes](lanes.md), each replica's router was 90% busy in `region-churn`, and p99 was 33 to 150 ms on a quiet machine. The tail is pauses times load: at 90%, a pause of 3 ms takes 30 ms to work off.
So a tenth off the router's time doubles the speed at which it recovers.

## How we measured

`replay_costs` ran a log of `region-churn` at 0.4 of its rate: nine million requests, 20 to a slot, over 5.5 million leases. Runs of one build differed by up to 40% on our busy machine.
So a throwaway harness drew a variant for each 1,000 slots within one run, and compared neighbouring turns. The ratios below are means of the middle half, and repeat to within about 3%.

## Wrong guess: the prefetches wait for memory

A microbenchmark fetched random lines of 2 GB. A burst of 20 cost 23 ns a line, one of 60 cost 11, and one of 200 cost 8. A slot waits for eight such bursts, so we expected 15% from fetching for many slots at once.
04a146e3 does that.

| batches fetched together | one | 2,500 bytes | 5,000 | 12,000 |
|---|---|---|---|---|
| time, one thread | 1 | 0.98 | 1.00 | 1.10 |

That benchmark's reads were independent, so the processor overlapped them again. With reads that depend on each other, as a request's do, the gain goes back in the second-level cache and the TLB:

| lines in a burst | 16 | 64 | 256 | 1,024 |
|---|---|---|---|---|
| ns a line, to fetch + to use | 48 + 4 | 27 + 4 | 17 + 8 | 11 + 14 |

A slot's bursts already have about 100 lines. **Each cold page costs 25 to 30 ns however it is fetched,** and a second line on it a fifth more.

## What the router really lost

On a busy machine it spent a quarter of its time waking threads, waiting for them, or doing their lanes. Meanwhile those threads spun or slept for over half of theirs.

| change | router's time | CPU of all threads | |
|---|---|---|---|
| The lanes meet for the fingerprint every 20 ms, not 5 | -9% | -3% | kept. At the full rate it should gain half as much |
| A thread spins for 100 µs, not 20 | -5% | -2% | kept. It slept between most runs, and waking it costs more |
| A lane does not fetch a keep-alive's few seats a second time | -5% | -3% | kept |
| A lane fetches the slot's desk with its tasks | -1 to -5% | -1 to -2% | kept. The router writes that line in each slot |
| Each thread prefers two lanes, but takes any | -9% | -7% | kept. A lane's index headers had moved between cores |
| Each thread takes only its own two lanes | +21 to +27% | +12 to +25% | every round then waits for the thread that has no core |
| Runs of 400 steps, not 160, and a thread for the first | -4% | -7% | kept. With 64 desks it had cost 4%, since the queue ran dry whenever they were full |
| Runs of 800 steps | 0 | -5% | |
| The second thread wakes sooner, or stays | +4 to +9% | +6 to +13% | |

These were not timed apart: four seats lie in their group's row; the groups' patrol fetches 16 clients at once; clients and groups are saved by flattened code;
and a snapshot takes the side lanes' encoded rows when they are at rest anyway, where it used to stop them 1,300 times.

All together, the replay took 583 ns a request against 742, in one run of each.

## In a cluster

`region-churn` on 32 virtual AMD EPYC cores, in turn. No run had a wrong answer or lost a lease.

| | p50, ms | p99 | p99.9 | the leader's router | the followers' |
|---|---|---|---|---|---|
| before (dab2c4a1) | 5,097†, 10.3, 9.7 | 34,590†, 149, 42 | 35,128†, 296, 65 | 85 to 87% | 89 to 91% |
| after (0a4c20d8) | 8.9, 9.1, 8.3 | 21, 26, 35 | 32, 41, 74 | 76 to 77% | 84 to 87% |
| after, with `--workers 8` | 7.5, 7.1 | 16, 16 | 25, 26 | 74 to 75% | 86 to 88% |

† The host took a fifth of the machine's time, so that run says nothing.

A router runs its lanes itself until it falls behind, so its share of a core overstates its load. The last row gives the servers 24 cores in place of 22. **That gain is the generator's,** and shows that the machine is full as a whole.

## What stands in the way

- A request touches about ten cold pages, which is 250 to 300 ns, and the rest of the profile has no function over 3%.
- **A derived deadline cannot work with lanes.** A lane would have to read the router's group as of its own place in the log.
- A filter of the home lane's names would itself be a cold page, unless that lane is nearly empty. We estimate 3%.
- Appending to the history on a lane's thread would take about 5% off the router, and add to the whole.
- Two routers, each with half of the clients, need a new format of snapshots and shared quotas. On separate machines one router serves about two million requests a second, so we did not begin that.
