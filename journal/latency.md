# From a p99 of 700 ms to 2.4 ms

All runs are `peak-loss` on 32 quiet virtual cores, most of them cut to 4 or 8 s, with the floor in
between (p99 1.5 to 3.9 ms, once 14). The host has other tenants, and one run in three or four meets
a pause of tens of milliseconds, so single figures mislead; every run of a variant is listed. The
variants are switches in commit `11e1225`.

**The problem.** The [baseline](baseline.md) had a good median and a p99 of 700 ms. At half the rate its
p99 was 3.2 ms. `top` showed why: three of eight doors at 99% and the others at 50%. A door that fell
behind once had a 32 MiB socket buffer to queue in. Every call in that queue was retried, the retries
joined the queue, and the door never came back.

**Wrong guess: the servers were the first limit.** A fifth of the generator's time went on waking the
doors, and more on being woken; it used 41 us an operation, the floor's 16. Once its workers spun, it
was still what made most bad runs bad. With 6 workers, p99 was 3 to 27 ms and followed the workers' own
lateness. Ten keep that lateness under 0.1 ms. Part of the gain over the baseline is therefore the
generator's, and part the shipped client's.

## What was kept

1. **A short queue at each door:** 1 MiB, about 1,300 calls. The kernel drops the rest for nothing.
2. **Quicker back-off.** Retries at about 2, 8, 32 and 80 ms rather than 2, 4, 8, 16, 32, 48, 64. The
   price: a call that waits through a failover may learn of its end 60 ms late, not 20. A new call
   goes to every sequencer while none answers, and takes the old ones along.
3. **A first retry no later than twice the median.** With five times, one stall of 200 ms raised every
   client's delay, and p99 took five seconds to sink from 13 to 6 ms. Instead, only the one call after
   a very late answer waits longer.
4. **Doors and the sequencer's core spin while busy,** on machines of 16 cores or more.
5. **The heap is touched ahead of time.** Huge pages had been turned on so that a killed replica dies
   quickly. A trace of slow turns then showed every replica stopping for 8 ms, every 180 ms: one fresh
   huge page for each 2 MiB of log. It happened only in a machine's first run, while the host had yet
   to back the memory, and that run's p99 was 16 ms. With `WarmHeap` a first run's was 2.4 and 3.0.

Changes 1 and 2 went in together with the spinning, so their shares were not measured apart.

## Sleep, nap or spin

| who stays awake | p50 ms | p99 ms | server CPU, us an operation |
|---|---|---|---|
| nobody | 1.2, 1.4, 6.1 | 5.0, 12.6, 43 | 34 to 35 |
| nobody, but busy doors nap 80 us rather than wake for each datagram | 1.3, 1.3, 1.4 | 9.8, 13, 26 | 35 |
| the same, and the generator sleeps too | 1.3, 1.4, 1.4 | 3.2, 3.4, 8.5 | 35 |
| **doors and core** | 1.0, 1.0, 1.1; 1.0, 1.0, 1.2 | 2.9, 3.0, 5.5; 2.8, 2.8, 12.7 | 42 |
| doors, core and replicas | 0.9, 0.9, 9.1 | 21, 34, 109 | 45 to 51 |

More spinning is not better: with 23 busy threads the tail was far worse, probably because the host
has fewer real cores. Napping is the cheapest in CPU, and costs 0.3 ms at the median. Spinning doors
won on the number that matters, for 7 us an operation.

**Followers that ignore stamps while their disk is busy** were to save four of five wake-ups. p99 was
2.2, 2.5 and 3.2 ms against 2.3, 2.5 and 11.8, and CPU 41.5 against 42.6 us. A follower's 73% of a core
turned out to be mostly execution, not waking. Too little for a second way of waiting; dropped.

**Linger.** 150 us against 80: p99 2.3, 2.4, 2.5 against 2.2, 2.5, 3.2, and 0.7 us less CPU. It is 120.

**Wrong guess: snapshots.** Bad moments seemed to fall where the first snapshots do. Three traced runs
with a snapshot on every replica showed no more slow turns during them than at other times,
and p99 of 2.4, 2.8 and 3.0 ms.

## What is left

A replica sometimes sleeps 4 to 8 ms inside a turn, probably in the file system as it submits a write.
Now and then a run has a few hundred milliseconds in which p99 is 10 to 70 ms, with no slow turn on any
replica; we have not found the cause. The leader runs at about 90% of a core at the peak.
[replica-cost.md](replica-cost.md) takes up the sleeps and the load.
