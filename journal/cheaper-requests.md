# What a fleet's real mix costs the execution thread

## The problem

Our benchmarks were mostly plain renewals, which cost 190 ns. A real fleet lets the library renew, so its requests are claims, refusals, releases and keep-alives.
On that mix, `region-churn`, the group of 8d013286 was stuck at 850,000 requests a second with every execution thread full.

## How we measured

A whole cluster is too noisy to show a few percent. So `replay_costs` runs a stopped replica's log through the execution stage alone, and prints a hash of all results and fingerprints:

```sh
build/tidelock bench bench/workloads/region-churn.toml --rate-factor 0.4 --folder /var/tmp/churn
GLIBC_TUNABLES=glibc.malloc.hugetlb=1 build/replay_costs /var/tmp/churn/tidelock.toml 10
```

Our log had 3.7 million requests in its last ten seconds, 19 to a slot, over 5.5 million leases. Acquires were 41%, releases 26% and keep-alives 33%. Every build below gave the same hash.

On a busy machine, runs of one build differ by a fifth. No change here alters a result, so we built all the variants into one program, which drew one at random for every 32 slots.
Then the ratios repeat to within about 1%, even at a load of 90 on 32 cores.

## Where the time went

At 1d7d7012, by the time-stamp counter at 2.3 GHz. A request's cycles leave out its decoding and its prefetches.

| | share | cycles each |
|---|---|---|
| prefetching for the batch | 20% | |
| keep-alives | 19% | 1,530 |
| grants | 17% | 1,950 |
| refusals | 16% | 2,750 |
| releases | 10% | 1,060 |
| decoding | 8% | |
| the scrubber, sweeps and patrols | 9% | |

A refusal changes nothing, and yet cost more than a grant. It fell off the short path, was decoded again, and built its answer from strings.
A keep-alive overlapped the cache misses of its own seats. But most name only one to four leases, so each waited twice for memory.

## What we tried

| change | time of the whole replay | |
|---|---|---|
| a refusal on the short path (37c7b0e6) | -10, -10, -9% | kept |
| seats of groups up to 16 fetched for the whole batch (eea6f616) | -8, -7, -7% | kept |
| fetching the client's last stored reply, whose block the next one reuses (d991f3b3) | -2.6, -1.6, -1.9% | kept |
| fetching a released lease's value, for the same reason (d991f3b3) | -1.3, -1.4% | kept |
| bursts that fetch only into the second level of the cache | -2.1, -0.9, -1.4% | too little for a rule that depends on the processor |
| the same into the third level | -2.4, -0.3, -0.9% | |
| the same for the history's blocks; for names in a bucket | 0, +0.2%; -0.6, -0.3% | |
| sending the short writes' prefetches through the burst too | +0.8, +0.5% | |
| fetching an index's second line only if the home is within two entries of it | +3.5, +3.8, +4.6% | we had guessed that fewer lines would win |

The four that we kept multiply to 19% off.

## In a cluster

`region-churn` offers about 985,000 operations a second. The two commits ran in turn on 32 virtual AMD EPYC cores, with the same load generator. c5e601ed also has [compact batches](cluster-version-4.md), whose gain was not timed apart.
The machine's host took less of its time with each run, so compare neighbours.

| commit | time taken by the host | completed a second | p99 | never completed | busiest execution thread | busiest replica's loop | server CPU an operation |
|---|---|---|---|---|---|---|---|
| 8d013286 | 6.9% | 596,000 | 35 s | 6.4 million | 93% | 54% | 21.2 µs |
| c5e601ed | 11.6% | 704,000 | 33 s | 5.0 million | 92% | 44% | 16.7 µs |
| 8d013286 | 2.4% | 710,000 | 33 s | 4.7 million | 98% | 65% | 17.5 µs |
| c5e601ed | 1.0% | 864,000 | 31 s | 2.5 million | 97% | 57% | 14.9 µs |
| 8d013286 | 0.5% | 692,000 | 33 s | 5.2 million | 98% | 67% | 18.0 µs |
| c5e601ed | 0.03% | 984,000 | 1.4 s | none | 96% | 66% | 13.9 µs |

No run had a wrong answer or lost a lease. The group now just keeps up on a quiet machine, and collapses if it loses 1% of its time. Execution is still the stage that is full.
The sequencer's loop and the frontends show 78 to 100% too, but they spin while they wait, so that says little.

`region` and `region-zone` ran in the same way. They are mostly plain renewals, so their gain is probably that of compact batches. The host took more from two of the old runs.

| commit | time taken by the host | `region`: p50; p99, ms | `region-zone`: slow, s | its stall; p99, ms |
|---|---|---|---|---|
| 8d013286 | 0.6% | 7.4; 23.3 | 20.0 | 39; 43 |
| c5e601ed | 0.2% | 5.1; 9.5 | 6.7 | 46; 114 |
| 8d013286 | 1.8% | 8.6; 39.1 | 25.9 | 43; 149 |
| c5e601ed | 0.1% | 5.1; 10.0 | 6.7 | 119; 62 |
| 8d013286 | 0.03% | 6.0; 12.7 | 11.9 | 60; 39 |
| c5e601ed | 0.2% | 5.1; 10.5 | 7.2 | 64; 54 |

So a lost zone is slow for less time, but its p99 was higher than in the two quieter old runs. The generator was itself 14 to 77 ms late in the new runs. We have not traced that.

## What is left

A request misses the cache about twelve times, and a miss costs [10 to 25 ns](execution-cost.md#what-a-prefetch-costs) even when they overlap. So one thread's floor for this mix is 120 to 300 ns, and prefetching is now 28% of the time.
The rest is flat: apart from prefetching and copying, no function has over 3.2%. A short path for keep-alives might save 3%, and we did not build it.

So one thread cannot reach two million a second of this mix. See [lanes](lanes.md).
