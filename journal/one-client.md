# One client on an idle cluster

We had 0.88 ms against the floor's 0.54. But that compared 100 requests a second with 2,000, and cores
and disks that rest longer wake more slowly: at 100 a second the floor takes 0.81 to 0.95 ms.

**Where the time goes.** Timestamps in a throwaway build, on 32 quiet cores, at 100 a second. These are
medians, in microseconds since the client's send; p50 was 1,165, as the generator first has to wake.

| at the door | at the core | five stamps sent | first and last replica have it | first and third synced | saved | at the door | at the client |
|---|---|---|---|---|---|---|---|
| 51 | 109 | 277 | 197, 420 | 743, 823 | 915 | 958 | 1,005 |

The sync is under half. Nearly all the rest is waking threads, at 30 to 60 us each, and cold caches.
**Wrong guesses:** the sequencer does not linger here, and ticks, which follow only 20 ms of silence, are
too few to move the median (by arithmetic).

**Staying awake** while a request is under way saves three wake-ups. One run of 2.5 or 3 s each, p50 in ms:

| who spins | at 100 a second | the same, yielding | at 2,000 a second, yielding |
|---|---|---|---|
| nobody | 1.17 | 1.28 | 0.83 |
| door and core | 2.10 | | |
| the generator, as the floor's does | | 1.16 | 0.77 |
| it, door and core | 2.25 | 1.05 | 0.70 |
| those and the replicas | 2.60 | 1.09 | 0.63 |
| the floor | 0.95 | 0.81 | 0.52 |

Plain spinning doubled the latency. The trace showed the core getting its request 0.8 ms late: it seems
that the kernel queues a woken thread behind its waker. So every spin now yields. That may help at the
peak too: `peak-loss` had a p99.9 of 3.9, 3.6 and 17 ms (contended) with it, and 7.3 and 7.7 without.

**Kept:** door, core and replicas wait awake for up to 1 ms, on machines of 16 cores or more; a busy
replica still sleeps. The generator sleeps, as a real client does. At `48ebf26`, alternating:

| requests a second | p50 ms | the floor's | ratio | server CPU, ms an operation |
|---|---|---|---|---|
| 100 | 0.88, 0.94 | 0.87, 0.84 | 1.01, 1.11 | 3.6, 3.8 (was 2.8) |
| 2,000 | 0.73, 0.84 | 0.57, 0.67 | 1.28, 1.25 | 1.6, 1.7 (was 0.9) |
