# A sequencer's threads follow the load

On 32 cores, six frontend threads and the main thread spun whenever the cluster was busy. At 250,000
operations a second that was 28 of the servers' 44 us an operation, where the floor takes 26 in all. Six threads were also too
few for the second target, and an idle cluster paid for each of them with heartbeats and wake-ups.

## Frontends apart from threads

| option | |
|---|---|
| Steer the connections to fewer sockets | Only reasoned about. A connection would lose its replay window and its remembered answers at each change. And idle frontends would count as healthy in the rule that slows lease time. |
| All threads wait on one poller, and any takes the next ready frontend | Only reasoned about. It needs one more system call for each turn, and moves a frontend's tables between cores at each turn. |
| **Fixed frontends, placed on threads by their measured load** | Kept. The frontends' logic is unchanged, so the simulator still runs it. |

`Placement` is a pure function of the time that each frontend has worked. A frontend changes threads between two turns, and its socket queues meanwhile.

Two idle sequencers of `tidelock up`, on two cores of a busy machine, two runs each:

| | CPU, ms a second | wake-ups a second | resident MB, each |
|---|---|---|---|
| d9ae2d71, six frontends | 288, 278 | 7,521, 7,957 | 489 |
| eight frontends on one thread | 148, 105 | 2,614, 2,524 | 75 |

The memory fell because the tables of connections now start small.

## A wrong guess: naps

The first design never spun when busy. A thread with over 20,000 datagrams a second slept for 100 us between turns, and only answers woke it.
Threads were merged below 45% and split above 60%. All runs are `peak-loss`, cut to 5 s and 300,000 leases, on 32 cores. A star marks a run with over 1% steal.

| | p50 ms | p99 ms | server CPU, us an operation |
|---|---|---|---|
| before: six threads spin | 1.46, 1.64\*, 4.1\* | 3.6, 8.5\*, 886\* | 44.8, 44.3\*, 41.1\* |
| naps of 100 us | 1.66, 2.7\*, 3.4\* | 36, 9.4\*, 10\* | 39.0, 37.0\*, 36.3\* |
| the same, and the main thread spins | 1.54, 4.9\* | 4.6, 14\* | 40.1, 35.4\* |
| naps of 200 us | 1.86\* | 10\* | 36.4\* |
| no naps and no spinning | 1.53 | 3.8 | 39.1 |
| naps, and a linger of 250 us | 1.63 | 4.4 | 37.9 |
| naps, merged below 30% | 1.67 | 5.0 | 38.9 |
| naps, merged below 60% | 5.0\* | 14\* | 34.9\* |
| the floor, without loss | 1.06 | 1.8 | 25.8 |

Naps saved nothing over plain sleeping, and cost 0.1 ms. All eight threads stayed in use, each 64% busy. By the difference between the two lengths of nap, going to sleep and waking
costs about 16 us on this virtual machine, which is more than a datagram. The floor does better because its four threads are nearly full and
hardly ever sleep. The naps are in commit 2f0ca179.

## What was kept

So busy threads spin again, but there are as few as will carry the load: they are merged below 80% and split above 85%.

These are the same short runs of `peak-loss`. "Before" is 3640c1ca. "After" is 936ad7ee with later changes to the replicas, the clients and the bench, so the rows do not isolate this design.

| | p50 ms | p99 ms | server CPU, us an operation | frontend threads |
|---|---|---|---|---|
| before | 1.40, 1.25 | 4.1, 2.9 | 45.5, 43.5 | 6 |
| **after** | 1.44, 1.35 | 3.5, 3.6 | 43.4, 43.6 | about 5 |
| after, merged below 55% and split above 65% | 1.42, 1.27 | 3.5, 3.3 | 51.1, 51.1 | 8 |
| 8 cores at 0.3 of the rate: before; after | 1.77; 1.43 | 5.1; 4.0 | 54.0; 54.0 | |
| 16 cores: before; after | 2.2; 5.8 | 7.7; **35** | 29.6; 28.5 | |

**The floor's CPU was missed.** By estimate, at this rate the frontends have about four cores of real work, most of it in the kernel, and the floor's four threads take 16 us. But the
floor has no stamping thread, which spins for 4 us, and its replicas take 10 us where ours take about 20. Sleeping in place of spinning saved 5 us, at a p99 of 3.8 in one run.

**The run on 16 cores was worse.** The load generator was up to 4.7 ms late, and used a fifth less CPU. In that build any thread that lost its core stopped
spinning for a while, the generator's busy workers too. That is the likely cause, so busy threads now spin on as they did before. The fix has not been measured.

One run of `crashes` recovered in 300 ms, where the target is 250. A standby then needed 15 to 20 ms to find its one thread saturated, so a sequencer now
gives each frontend a thread when it takes over. That has not been measured either.

## When not to spin

- **A CPU quota.** A container with two cores' worth of quota on a large host saw all its cores, spun, and would be throttled for it. `usable_cores` now reads the quota, from either version of cgroups.
  The number of frontends at first ignored it, since a restart with half as many slowed lease time for 30 s. A heartbeat has since come to say how many frontends its process has, so every number of threads follows the quota.
- **A busy machine.** A spinning thread yields, and a thread that yields to a busy one waits for a whole time slice. After a round of over
  500 us, a lightly loaded thread now sleeps for its next 100 ms, and for twice as long each time that this recurs, up to 10 s.
- **Frequent requests.** A replica spins for up to 1 ms while it waits for its disk, unless it is busy. It used to judge that by the length of its waits, so with a linger of 500 us
  all five would spin under any load. It now spins only while requests come at most every 400 us.

These three follow from reasoning, and were not measured apart.

## Followers doze, and sleeping frontends lost again

`region` needs the cores that spinning frontends took. These are `peak-loss`, cut to 5 s and 500,000 leases, on 32 quiet cores, one run each. One stall can decide
the p99 of so short a run, so the median of the p99s of each 100 ms stands beside it. A thread that **dozes** sleeps without watching its socket.

| frontends | main thread | followers | p50 ms | p99 ms | usual p99 ms | server CPU, us an operation |
|---|---|---|---|---|---|---|
| spin | spins | wake for each round | 1.40 | 3.98 | 3.38 | 44.8 |
| sleep | sleeps | wake for each round | 1.55 | 10.9 | 3.82 | 39.4 |
| doze for 100 us | sleeps | doze until the disk is free | 1.59 | 4.28 | 3.68 | 36.6 |
| doze for 100 us | spins | doze | 1.47 | 6.45 | 3.47 | 36.8 |
| **sleep** | **spins** | **doze** | **1.38** | **3.61** | **3.12** | **38.1** |
| doze for 180 us, with a linger of 200 | sleeps | doze | 1.68 | 5.30 | 3.84 | 34.3 |
| the floor, without loss | | | 1.06 | 2.04 | | 25.6 |

- The main thread's spinning is nearly free, since it was 79% busy even when it slept. Each request passes it twice.
- A follower can do nothing with a stamp while its disk is busy. Dozing halved the replicas' wake-ups, and saved their loops 1.2 us.
- Dozing frontends lost a second time. They are in commit 9be73a45.

**The floor's CPU is still missed.** In a whole run, of 38.1 us, the frontends took 21.6, of which 14.3 in the kernel. The replicas' loops took 8.0, the sequencers' main threads 4.4, and execution 3.0.
The floor's four threads are nearly full, and ours are eight at two thirds. Every way to cut that further, above, cost latency.

**But sleeping frontends do badly when cores are scarce, so they spin again.** With them, on 16 quiet cores, `peak-loss` had a p99 of 158 ms, and the frontends woke over 3 ms late
100 times a second. `flood` had 34 ms on 32. These are alternate runs of 4 or 5 s on a machine that other work kept busy. Each figure is one run's p50 and p99, in ms.

| frontends | `flood` at 0.4 of its rate, 22 cores | `peak-loss` at 0.7, 16 cores | `peak-loss`, 16 cores |
|---|---|---|---|
| sleep (33c396df) | 1.8, 32; 4.1, 94; 28, 581; 8.4, 149; 30, 703 | 29, 332; 40, 382; 33, 394 | 17, 152; 23, 184 |
| **spin** | 4.5, 40; 1.8, 21; 2.5, 71; 2.4, 21; 5.8, 325 | 5.1, 213; 5.1, 102; 4.1, 85 | 10, 195; 21, 189 |
| the servers of 4fa0c282, some minutes earlier | 1.4, 24; 2.5, 47 | | 53, 433; 15, 400; 26, 330 |

On 16 busy cores the full rate was too much for every variant, also with no spinning in the generator or the main thread (p99 168 to 220).
Fixed shares did not help `flood` (p99 505 and 46, with sleeping frontends). Spinning frontends with dozing followers have not been timed on a quiet machine.
