# The cores outside execution

**On `region-churn` the replicas' loops take a tenth fewer cores, and the frontends up to a sixth fewer.** No stage is near its roofline yet, and most of what is left is the kernel.

## The problem

At a million operations a second the servers took 13.9 us of CPU for each, and execution was only 5 of those. [Lanes](lanes.md) need more cores, and two million a second leave 16 us for everything, with the load generator.

## Where the time went

`perf record -e cpu-clock` at f495e94c, with a million preloaded leases, on 32 virtual AMD EPYC cores that other work kept at a load of 15 to 25. One run each, of 4 s. Cells are ns for each operation.
The run at the full rate was in a backlog, so its datagrams were fuller: 0.1 an operation each way, against 0.37.

| | at 0.5 of the rate | of which the kernel; spinning | at the full rate | the kernel; spinning |
|---|---|---|---|---|
| frontends | 9,100 | 3,300; 3,500 | 4,500 | 1,000; 1,800 |
| five replicas' execution | 4,800 | 230 | 4,600 | 190 |
| five replicas' loops | 4,600 | 2,000 | 2,100 | 670 |
| both sequencers' main threads | 2,100 | 500; 930 | 900 | 240; 120 |
| sending threads | 480 | 460 | 310 | 300 |
| snapshots' LZ4; other writes to disk | 230; 350 | 30; 300 | 500; 690 | 70; 580 |
| the load generator | 8,800 | | 6,900 | 1,400 |

The column for spinning leaves out its system calls. In the loops, `malloc` and `free` took 1,100 ns at half the rate and 390 at the full rate.

## The rooflines

These are estimates for a million a second, from the costs in that profile. A slot holds about 20 requests, and a replica syncs about 1,400 times a second.

| stage | what no design avoids | ns an operation | now, at 0.75 of the rate |
|---|---|---|---|
| one replica's loop | For a slot: three passes over cold lines (200 ns each), the cipher (230), two hashes (180) and the journal's copies (80). For a round: a wake-up, a write and a vote, 50 us. | 55 + 70 | 630 |
| the sequencer's main thread | [as before](edge-at-millions.md#the-roofline) | 170 | about 700, without spinning |
| all frontends | 0.3 datagrams each way, at 3.5 us in the kernel, and 400 ns for the call | 2,500 | 6,700, with spinning |

A loop's 630 includes the bench's own delay of 0.5 ms, which the receiver injects: it wakes twice for each round, and a follower cannot doze.

## Frontends share their threads

Ten frontends had whole threads, which merged in pairs. So five threads became ten as soon as two frontends no longer fitted one, and each then spun for half of its time.

| option | verdict |
|---|---|
| Sleep or doze in place of spinning | Not tried again. It [lost three times](sharing-the-cores.md#dozing-frontends-lost-a-third-time), most of all when cores were scarce. |
| More frontends, and so smaller pieces | Not built. Each costs heartbeats and memory in an idle cluster. |
| Any thread takes any frontend | Not built. Each datagram would wake every thread's poller, and no frontend would stay in one core's cache. |
| **Lay the loads end to end, and cut them into equal pieces** | Kept. Only a frontend on a cut has two threads, and whichever has time takes its turn. |

A thread now takes a frontend for one turn, which also replaced the handshake for moving it. Threads that sleep share nothing, since each datagram would wake both.

## The log keeps its memory

`malloc` searched the lists of free blocks, one cache miss after another. Trimming the log freed its entries, but 512 of each size stayed as spares. Those kept the freed blocks from merging, so the heap had thousands of holes, of every size.
Any block of over 1 KB then paid for them: a journal's frame, a stamp's copy, a snapshot's piece.

| | `_int_malloc` in the five loops, as a share of their samples |
|---|---|
| before, three runs | 20%, 11%, 16% |
| stamps reuse their buffers | 15% |
| **and the log frees an entry only to make one of another size** | **1%** |

**A wrong guess:** that the copy of each stamp was the cause. It was one payer of many. The sequencer's results and askers reuse their buffers too, which took `malloc` and `free` from 3% of its main thread to 2%.
Another allocator would have mended all of this at once. But `WarmHeap` and the huge pages rest on glibc's, and every package would need one more library.

## In a cluster

f495e94c and 809920c6 ran in turn, three times each, on 32 quiet cores. Each run had a million preloaded leases, and measured 5 to 8 s. The two changes are on different threads, so each has its own column.

| | | frontends, cores | five loops, cores | server CPU, us an operation | p50, ms | p99, ms |
|---|---|---|---|---|---|---|
| `region-churn` at 0.75 | before | 6.1, 5.1, 6.7 | 2.63, 2.66, 2.65 | 19.5, 18.0, 20.3 | 5.9, 5.6, 5.9 | 63, 241, 22 |
| | after | 5.1, 4.7, 5.1 | 2.36, 2.34, 2.37 | 17.6, 17.4, 17.9 | 5.3, 5.6, 5.7 | 9, 25, 33 |
| `capacity` at 0.7 | before | 4.9, 4.2, 4.1 | 2.64, 2.72, 2.78 | 7.8, 7.5, 7.3 | 3.1, 2.2, 1.9 | 477, 11, 23 |
| | after | 3.8, 4.0, 4.0 | 2.37, 2.36, 2.46 | 6.7, 7.1, 7.2 | 2.0, 2.2, 2.2 | 27, 6, 6 |
| `peak-loss` | before | 5.1, 5.1, 5.1 | 1.98, 2.08, 2.06 | 36.1, 36.3, 36.1 | 1.21, 1.09, 1.05 | 3.3, 2.9, 2.5 |
| | after | 4.9, 5.1, 5.3 | 2.06, 2.01, 2.01 | 35.8, 36.7, 36.5 | 1.08, 1.19, 1.17 | 3.6, 3.2, 3.2 |
| the same on 16 cores | before | 5.0, 5.0, 5.0 | 2.02, 1.94, 1.86 | 34.7, 34.7, 34.5 | 1.14, 1.06, 1.10 | 3.0, 2.9, 3.5 |
| | after | 4.0, 4.4, 4.5 | 1.94, 1.91, 1.91 | 31.1, 32.8, 32.4 | 1.06, 1.25, 1.33 | 2.8, 3.2, 4.6 |
| `one-client` | before | 0.10, 0.09, 0.11 | 0.29, 0.25, 0.26 | | 0.96, 0.83, 0.83 | 2.4, 1.6, 2.0 |
| | after | 0.09, 0.10, 0.10 | 0.26, 0.25, 0.29 | | 0.87, 0.83, 0.94 | 2.1, 1.8, 1.9 |

The largest replica had 1,780 to 1,790 MB before and 1,800 to 1,830 after. No run had a wrong answer.

## How full a thread should be

Those runs filled threads to 80%. `peak-loss` then kept changing between four threads and more, and its p99 was higher in each pair. So we ran 80% and 72% beside 923225e2, which has lanes and whole frontends, on another such machine.
Its host took time from the first round, and more from the new servers' runs than from the old ones'. The old servers ran `peak-loss` twice in each round.

| | | frontends, cores | p50, ms | p99, ms |
|---|---|---|---|---|
| `peak-loss` | before | 5.8, 5.1; 5.1, 5.1; 5.1, 5.1 | 2.15, 1.29; 1.05, 1.13; 1.02, 1.07 | 70, 4.1; 2.5, 2.8; 2.3, 2.5 |
| | 80% | 4.8, 5.4, 4.7 | 1.16, 1.25, 1.06 | 2.7, 3.9, 46 |
| | **72%** | 5.1, 5.1, 5.2 | 1.12, 1.10, 1.19 | 2.8, 2.7, 3.6 |
| on 16 cores | before | 5.0 in all | 2.18, 1.64; 1.20, 1.27; 1.28, 1.29 | 8.5, 6.8; 4.1, 3.8; 4.2, 3.7 |
| | 80% | 4.4, 4.3, 4.3 | 1.59, 1.57, 1.22 | 7.3, 4.6, 4.0 |
| | **72%** | 4.7, 5.0, 4.1 | 1.50, 1.64, 1.24 | 5.9, 5.4, 4.2 |
| `region-churn`, in a backlog | before | 3.1, 4.1, 4.1 | | |
| | 80% | 3.3, 3.7, 3.9 | | |
| | **72%** | 4.1, 4.1, 4.0 | | |

**We kept 72%,** at which the number of threads is steady. Its latencies lie within the old servers' range, but above their best runs, so a loss of a few percent is not ruled out.
It also gives back some of the frontends' gain: `region-churn` at 0.75 was not run again, and in a backlog there is none. Sharing should matter most where two frontends no longer fit one thread, near two million a second, which execution cannot yet reach.

In that backlog the busiest execution thread was 91 to 96% busy, and the busiest loop 50 to 55%. The five loops took 1.84 to 1.96 cores before, and 1.71 to 1.78 after.

## Not built

| | it would save | |
|---|---|---|
| xxHash's choice of AVX2 at run time | about 4% of a loop | Not every system's library has it. |
| The execution thread reads the log's own entry | about 4% of a loop | The log may drop that entry meanwhile. |
| A faster level of LZ4 for snapshots | a quarter of 0.2 to 0.5 us | It [writes 12% more](short-paths.md), and writing costs more than compressing. |
| Holding a connection's replies for a fuller datagram | up to a third of the frontends' kernel time | A connection already gets about one for each round, so each saving is a round of latency. |
| Fetching the generator's rows ahead of their answers | about 0.8 of its 7 us | It needs a hook in the library's `Connection`. |
