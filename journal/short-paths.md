# Fewer instructions for each request

## The problem

At a million requests a second the leader's execution thread was 60 to 96% busy. In `region-herd` it was full at 220,000 acquires and 300,000 expiries a second.
[We had called its profile flat](execution-cost.md), and had guessed that short paths for acquires and releases would gain a few percent. That guess was wrong.

These virtual machines have no hardware counters, so we counted instructions with Callgrind. A request of the mix took 2,040, and an acquire 7,590, spread over a hundred small functions.
An acquire hashed its name three times, looked its client up twice, and called `malloc` for its value.

## The roofline

A renewal misses the TLB four times, at [10 to 25 ns each](execution-cost.md#what-a-prefetch-costs) even when they overlap. An acquire misses it about ten times, and so does an expiry, which also reads the 16 rows of its run.
That is 40 to 100 ns for a renewal, and 100 to 250 ns for the others. In a replay of a real log, waiting for prefetches is now a quarter of the time.

## The options

- **Decoding and encoding on other threads.** Not built. They are about a quarter of the mix's instructions, and the decoded requests would have to cross between cores.
  It would also raise the total CPU of five replicas that share a machine.
- **A lower bound on each row's deadline,** so that an expiry reads two rows and not 16. Not built: it helps only if the other leases of the run are not being renewed.
- **Doing less on the one thread.** Kept. No answer, fingerprint or format changed.

## What changed

1. **The short path** now also answers an acquire of a name that has no claim, and a release. It decodes into views, and hashes the name once.
   With it came encoding in place (`wire::Nib`), a probe of eight index entries with SSE2, prefetching for new clients and for the patrol of groups,
   and free lists that do not run through cold blocks.
2. **The sweep's search** reads a run with no branch on which rows are due, fetches one line of each row, and looks ahead a level at a time.
   The same step prefetches the next batch through `prefetch_bytes`. The old loop left the first read of a batch waiting; GCC probably dropped it.
3. **Marking expired runs** goes on from run to run, where it began at the top for each, and read each twice.

These are instructions for each request, over 100,000 requests of a synthetic log. The steps within a row were not counted apart.

| | the mix | an acquire | an acquire and an expiry |
|---|---|---|---|
| before | 2,040 | 7,590 | 14,180 |
| 1 | 1,350 | 4,320 | 8,410 |
| 2 | | | 8,150 |
| 3 | | | 7,580 |

These are mean CPU ns a request, when a throwaway program replayed a log through two builds side by side. The machine was overloaded, so only the two figures of a pair compare.
Each pair gave the same hash of all outputs and fingerprints.

| log | before, and 1 | before, and 2 | 2, and 3 |
|---|---|---|---|
| the synthetic mix, 1.5M leases | 277, 217 | | |
| a synthetic acquire and expiry each microsecond | 2,850, 2,246 | 3,407, 1,948 | 1,597, 1,551 |
| `capacity` at 1M a second, 7M leases | | 516, 347 | |
| an overloaded `region`, 10M leases | | 1,123, 769 | |

So step 2 gained by its misses and branches, not by its instructions, and step 3 gained little.

On 32 quiet cores, `GLIBC_TUNABLES=glibc.malloc.hugetlb=1 build/lease_costs 26 1000000 machine/ 10000000` ran three times for each commit, in turn. These are mean ns a request, with steps 1 and 2:

| | 04e52927 | 2ff61114 |
|---|---|---|
| a renewal | 216, 216, 241 | 178, 175, 193 |
| the mix | 387, 419, 415 | 298, 281, 350 |
| the mix, during a snapshot | 588, 588, 550 | 461, 448, 532 |
| an acquire | 1,364, 1,332, 1,419 | 820, 812, 870 |
| an acquire and a scattered expiry | 3,084, 3,024, 3,274 | 2,199, 1,823, 2,177 |
| a registration | 627, 523, 675 | 517, 500, 507 |

A million leases that expire together were recorded in 1.16 s of lease time by both, for 0.3 s of the thread.

**2.5 million a second allow 400 ns, which the mix now meets, but not during a snapshot.** That program takes its snapshot within 3 million requests, so it overstates the cost.
The thread is still at two to three times the roofline, so this miss is not the hardware's. We did not run `capacity` at its full rate.

## A crowd's reads

In `region-hot`, a fifth of the leader's thread listed the holders of one name again and again. A batch now keeps up to four such answers, until a write may have changed them.
In `lease_costs`, where every request of a batch is the same `Get` of 100 holders, two runs took 687 and 691 ns before all this work, and 163 and 166 after it. A real batch repeats fewer.

## Surprises

- `memcmp` took 3 to 5% of the thread, nearly all at one masked load. We blamed `allows_all`, which compared zero bytes at a null pointer. That does take 238 ns, against 2, but `memcmp` stayed.
  Most calls came from comparing a host's four bytes as a `std::array`. With that mended, two pairs of replays of `capacity` went from 199 to 175 ns and from 281 to 303, so its gain there is lost in the noise.
  The expiries went from 1,642 to 1,562, and from 1,650 to 1,500.
- `XXH_INLINE_ALL` first tripled the instructions of hashing a result, since GCC inlined none of it. The caller is now flattened.
- `malloc` and `free` took 17% of a replica's loop, which frees log entries 100,000 slots after it made them. The log now reuses them.
- `perf report --comm` mixes the threads' samples unless `comm` is also a sort key.

## What is left

Keeping the names in order takes about a third of an acquire. During a snapshot, each client's row is encoded on this thread at its first call. LZ4 takes 14% of the loop; its faster levels save a quarter of that and write 12% more.
