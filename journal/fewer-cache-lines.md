# Execution with fewer cache lines and fewer threads

## The problem

In `region-churn` the five replicas' `execution` and `lanes` threads took 6.0 to 6.5 of the servers' 16 cores, against [a roofline](where-the-time-goes.md#the-limit) of 0.5 to 1.4. Every router was about 80% busy.

## How we measured

We kept a replica's disk from a run at the full rate, and replayed 3.4 million requests over 6.1 million leases as [`replay_costs`](cheaper-requests.md#how-we-measured) does. A second log, of `region-hot`, is half renewals and a quarter reads.
Every build below gave the same hash of results and fingerprints on each log.

On a busy machine one build took 540 to 1,500 ns a request. So a throwaway harness ran the builds as processes that **take turns on one core**, 2,048 slots at a time, and compared neighbouring turns.
Copies of one build then agreed within 0.1% in one trial, and within 2% in another. Left on different cores they differed by 10%.

The machine has no counters for `perf`. So we counted under Valgrind's `callgrind`, once with each prefetch turned into a load, and once more with "lines" of 4 KiB to stand for the TLB.

| for each request of `region-churn` | |
|---|---|
| instructions, at 19f182bb | 4,080, and no function has over 4.5% |
| mispredicted branches, by Valgrind's simple predictor | 32 |
| prefetched lines that miss a cache of 1 MiB, with the new index | 13.9 |
| the cold pages that they lie on | 8.5 |
| cold pages that nothing prefetches | 0.4 |

## What we changed

| change | `region-churn` | `region-hot` |
|---|---|---|
| **An index's bucket is one cache line** | -15% | -7% |
| A name is struck out of its bucket by a bit; an idle lane's slot is cheaper | -3% | within the noise |
| Short names are compared in place, since `memcmp` read into the next, cold line | -2% | within the noise |
| all three | -20% | -4 to -7% |

Logs of smaller clusters gained too: 10% for `hot-locks` at half its rate, and 6% for `peak-loss` at a fifth. One client's requests took 1.4 to 1.8 µs before and 1.4 to 1.5 after. We replayed no log of records or of large gangs.

**The index.** Linear probing fetched two lines for each lookup. The length of a probe, and of the shift after an erasure, was a branch that no processor can predict. Together that was 22% of the profile, before the prefetches.
Now a bucket has seven entries, which two vector comparisons search. It counts the entries that overflowed it, and keeps a small filter of their hashes. So an erasure moves nothing, and a search for an absent key almost always ends at once.
There are 512 shards in place of 1,024, since their headers missed the cache too. By our arithmetic an entry takes about 18 bytes in place of 15, which adds under 2% to a lease's memory, and a shard's doubling takes twice as long.

**The names' order.** A departed name stayed in its bucket until that was tidied, and tidying read every name's row. The bucket's one line had room for a bitmap, so places are now reused and nothing is tidied.

**Followers use no threads while they keep up.** A follower gets 450 slots with each Sync. The old rule gave it threads after 256 slots without a rest, and so in every burst, although a request then costs half as much CPU again.
Now it has them only when it is 768 slots behind. We first chose 2,048, and then found that a replica which is 1,024 behind is passed over in elections.

We first left out the follower that serves reads, and p99 was 43 ms in one run. It was 16 and 27 ms when that follower used threads as the leader does. Single runs differ by as much, so that is no proof. But clients wait for this follower, so it hurries.

**A snapshot's history is encoded on another thread.** The router encoded some seven million changes for each snapshot. And since 9f0c80d8 it had decoded every release in full to see whether that ended a revoked lease, which was 1% of all execution in a cluster's profile.
The last byte now rules that out. A snapshot of 817 MB takes 119 ms of the router's time, beside the rows that requests save. Its longest pause is 3 ms, when the old history is freed. We did not time the same before.

That was the only regression that we found. At 19f182bb the replay took 1% longer than at 9f0c80d8.

## In a cluster

`region-churn` with two million preloaded leases, for 8 s with a snapshot, on 32 virtual AMD EPYC cores. **Each row is one run, so only the cores are worth comparing.** No run had a wrong answer.
All had the limit of 2,048 slots. The final 768 was not timed, and neither was a zone's return.

| | `execution` and `lanes`, cores | the servers' µs an operation | p50; p99, ms |
|---|---|---|---|
| 19f182bb | 6.02 | 16.2 | 6.5; 21 |
| the follower that reads has no threads | 5.16 | 15.7 | 7.3; 43 |
| it has, and threads spin for 30 µs | 4.85 | 14.5 | 5.8; 16 |
| it has, and they spin for 100 µs, as in the product | 4.87 | 15.7 | 6.2; 27 |

In the last two rows the leader and the follower that reads took 1.1 to 1.3 cores each, and the other followers 0.8 to 0.9. Before, each replica took 1.1 to 1.4.

## Wrong guesses

With 4,080 instructions a request, we expected a better compiler to gain a fifth.

| tried | `region-churn` | |
|---|---|---|
| profile-guided optimization, trained on that very log | -5% | nothing on `region-hot`. It would double the library's build |
| `-march=x86-64-v3` | -1.5% | it would need a second binary |
| link-time optimization | | the flattened functions then inline each other, and we stopped the link after three minutes |
| a follower collects its lanes' tasks in runs of 400, and runs them itself | 0 | we take it that larger bursts and warmer code gain just what the queues cost |
| fetching a new claim's rows only once its name is known to be free | 0 | though 44% of acquires are refused |
| and not fetching those rows at all | +0.5% | they have mostly just been freed |
| fetching a small group's seats one link earlier | -1.5% | `region-hot`, which has hardly any, "gained" as much |
| fetching the next bucket of an index too | 0 | 0 to -6% on `region-hot`, in three comparisons; worth a quieter test |
| the leader takes threads at 48 waiting jobs, not 12, and they spin for 30 µs, not 100 | 4.5 cores against 4.9, in one run each | p99 was 78 ms against 27 |

## What stands in the way

One thread takes about 0.55 µs a request when it has a core to itself, and 0.9 µs in a full cluster. We suspect that the virtual cores share real ones, and their caches.
A burst fetched random lines of 2 GB at 9 to 21 ns each, so the 14 lines of a request cost 130 to 290 ns. The rest is flat: apart from the prefetches, no function has over 3.6%.

So five replicas cannot go much below 4 µs an operation with these tables. We estimate these gains, and built none:

- 4% from a name, its first claim and its value on one page.
- 4% from guesses in the rows: a client's first group, and each seat's claim.
- 3% from a filter of the home lane's names.
