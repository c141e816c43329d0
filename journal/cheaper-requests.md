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

On a busy machine, runs of one build differ by a fifth. For changes that only prefetch, we therefore built all the variants into one program, which drew one at random for every 32 slots.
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
| a refusal on the short path (37c7b0e6) | BUSY | kept |
| seats of groups up to 16 fetched for the whole batch (eea6f616) | -8, -7, -7% | kept |
| fetching the client's last stored reply, whose block the next one reuses (d991f3b3) | -2.6, -1.6, -1.9% | kept |
| fetching a released lease's value, for the same reason (d991f3b3) | -1.3, -1.4% | kept |
| bursts that fetch only into the second level of the cache | -2.1, -0.9, -1.4% | too little for a rule that depends on the processor |
| the same into the third level | -2.4, -0.3, -0.9% | |
| the same for the history's blocks; for names in a bucket | 0, +0.2%; -0.6, -0.3% | |
| sending the short writes' prefetches through the burst too | +0.8, +0.5% | |
| fetching an index's second line only if the home is within two entries of it | +3.5, +3.8, +4.6% | we had guessed that fewer lines would win |

TOTAL

## What is left

A request misses the cache about twelve times, and a miss costs [10 to 25 ns](execution-cost.md#what-a-prefetch-costs) even when they overlap. So one thread's floor for this mix is 120 to 300 ns, and prefetching is now 28% of the time.
The rest is flat: apart from prefetching and copying, no function has over 3.2%. A short path for keep-alives might save 3%, and we did not build it.

So one thread cannot reach two million a second of this mix. See [lanes](lanes.md).
