# Patient frontends

**A busy proxy now sleeps for up to 250 µs between two reads of its socket, where the replicas are far away. That saves 6% of the servers' CPU, and costs no latency.**
**A sequencer's frontends still spin.** The same rule saved them 0.7 µs an operation, but added 1 ms to the usual p99 of `region`. It is kept as [a patch](patient-frontends.patch).
So outside execution an operation costs nearly what it did, and the target of 11 µs is missed.

## Where the time went

`perf record -a -g -e cpu-clock` of 19f182bb on `region-churn`, for 3 s, with a million preloaded leases, on 32 virtual AMD EPYC cores. At 990,000 operations a second, a core is 1 µs an operation.
That run had a p50 of 6.1 ms and a p99 of 13.5, and its servers took 15.5 µs. A snapshot was being written.

| threads | cores | the kernel | the largest parts | [roofline](region-at-ten-ms.md#the-roofline) |
|---|---|---|---|---|
| frontends | 4.6 | 2.1 | sending 1.3; spinning about 1.4; receiving 0.3; their own code 1.5, no function of it over 0.11 | 1.6 |
| the replicas' loops | 2.2 | 0.8 | sending 0.23; copies 0.19; the journal's writes 0.15; waking other threads 0.11 | [0.6](cpu-outside-execution.md#the-rooflines) |
| the sequencers' loops | 1.1 | 0.2 | spinning 0.5; the standby 0.13 | 0.17 |
| sending threads | 0.3 | 0.3 | | |
| snapshots | 1.3 | 0.4 | LZ4 0.54 | |
| execution and lanes | 5.8 | 0.2 | | |

## The idea

The sequencer stamps once in each linger, about 0.8 ms with the workloads' delay, and a proxy forwards as often. So a call gains little by being read at once.
After a call, a frontend dozes for a third of the linger, if that is at least 100 µs. Answers and deadlines wake it. It does not doze while calls are rare, or while its socket holds more than one read.
The linger follows the least time to commit, and not the load, so dozing cannot feed on the delay that it adds.

## Options, switched within one run

A throwaway build changed its setting every 0.7 s of `region-churn`, five or seven times for each. Times are in ms, and each is the median of the 100 ms windows. Two figures are two runs.

| frontends | the sequencer's loop | frontends' cores | sequencers' cores | p50 | usual p99 |
|---|---|---|---|---|---|
| spin | spins | 4.9; 5.1 | 1.13; 1.13 | 6.4; 5.7 | 11.7; 10.5 |
| sleep, a thread each | spins | 4.6 | 1.17 | 6.4 | 11.6 |
| doze for 250 µs | spins | 4.1; 4.0 | 1.16; 1.14 | 6.5; 5.8 | 11.5; 11.3 |
| doze, with time slices of 300 or 100 µs | sleeps | 4.0; 3.8 to 4.0 | 0.99; 0.92 | 7.3; 6.5 to 7.9 | 13.1; 11.9 to 18.6 |
| doze | sleeps for up to 250 µs | 4.0 | 1.00 | 7.2 | 12.7 |

With one setting throughout, such spells differed by 0.5 ms at p50 and 2 ms at p99. **A wrong guess:** we read the third row as a gain for nothing. Whole runs showed its cost.

## Whole runs

Each pair of commits ran in turn, three times, on 32 quiet cores, with 500,000 preloaded leases and 4 to 12 s measured. No run had a violation or a view change. A † marks a run in which the host took over 0.3% of the time.

**Dozing in a sequencer,** on 7205f5c5. Its rival never dozed, and polled its sockets directly (see below).

| | frontends | servers' µs an operation | p50 | usual p99 | p99 |
|---|---|---|---|---|---|
| `region-churn` | **spin** | 16.6†, 16.0, 16.2 | 8.8†, 6.7, 6.9 | 15.3†, 11.1, 11.9 | 39†, 16, 141 |
| | doze | 15.6†, 15.6†, 15.2 | 8.0†, 7.9†, 7.1 | 14.2†, 14.1†, 12.0 | 16†, 49†, 13 |
| `region` | **spin** | 13.5†, 13.0, 13.0 | 6.2†, 5.6, 5.7 | 10.3†, 9.0, 9.1 | 12†, 10, 11 |
| | doze | 12.4, 12.2, 12.4 | 6.1, 6.2, 6.1 | 10.0, 10.7, 10.2 | 21, 16, 21 |
| `region-churn` at 1.5 | **spin** | 13.9, 13.5, 13.5 | 89, 46, 62 | | 4,917, 2,893, 4,028 |
| | doze | 13.2, 13.3, 13.2† | 60, 59, 71† | | 3,141, 4,059, 4,960† |

Dozing takes `region` from the edge of its target of 10 ms to twice that, and the freed core does not end the backlog at 1.5. So it [lost](sharing-the-cores.md#dozing-frontends-lost-a-third-time) a fourth time.

**All the changes together,** 4696c387 against 5d236196. There every frontend dozed, and polled directly. The row of proxies is `region-zone` without its faults.

| | servers' µs, before | after | p50, before | after | usual p99, before | after |
|---|---|---|---|---|---|---|
| **six proxies** | 15.1, 14.3, 14.2 | **13.5, 13.2, 13.4** | 11.0, 8.4, 8.6 | 8.4, 8.2, 8.3 | 20.9, 15.1, 15.8 | 15.5, 14.4, 15.1 |
| `region-churn` | 18.4†, 17.8, 17.7 | 17.5, 17.2, 17.3 | 18.6†, 8.6, 8.5 | 10.0, 8.5, 9.1 | 32.7†, 15.4, 14.3 | 17.1, 15.3, 16.7 |
| half of it on 16 cores | 19.1, 18.9, 19.3 | 19.0, 19.5, 19.1 | 9.1, 8.0, 9.4 | 8.5, 9.1, 8.6 | 16.1, 13.9, 16.6 | 14.6, 16.3, 15.5 |
| `region` | 14.5, 13.9, 14.0 | 13.5, 11.9, 12.8 | 6.2, 5.4, 5.3 | 6.2, 5.3, 5.8 | 10.6, 8.9, 8.8 | 11.0, 8.6, 10.6 |
| `region-sockets` at 0.15 | 69, 60, 59 | 61, 58, 61 | 3.9, 3.7, 3.7 | 4.0, 3.9, 3.9 | 9.2, 8.7, 8.7 | 9.4, 9.2, 9.3 |
| `peak-loss` | 40.4, 38.9, 39.9 | 39.0, 39.0, 40.4 | 1.43, 1.19, 1.38 | 1.44, 1.38, 1.32 | 3.1, 2.8, 3.1 | 3.2, 3.1, 3.0 |
| `one-client` | | | 1.16, 0.79, 0.85 | 0.96, 0.86, 0.96 | 1.5, 1.0, 1.2 | 1.5, 1.2, 1.3 |

A proxy slept already, and woke for each datagram, so it has no spinning to lose. Its gain was not timed apart from the changes below, or without direct polling, which has since gone.

## Smaller changes

Each is too small for a whole run to show. The figures are one function's cores, in a profile before and a profile after. Other work disturbed the second, which was in a backlog, so they are rough.

| | its own gain | |
|---|---|---|
| The answer cache writes its entry in place, and fetches two lines ahead | 0.057 to 0.016 | kept |
| The log fetches old entries ahead, for eviction and for execution | 0.034 to under 0.01, and 0.036 to 0.023 | kept |
| The call table fetches free rows some calls ahead, and not for each datagram; a call's bytes are fetched before they are packed | None shown: the wait mostly moved to the prefetch. | kept, as it is less code |
| A connection has two places for its replies. One in eight shared its only place, and then each cut the other's datagram short | A unit test shows one datagram for each of two such connections. Whole runs had 0 to 7% fewer replies, but they also dozed. | kept |
| The injected loss draws its number with one multiplication | at most 0.03, and only under injected faults | kept |
| Frontends poll their sockets directly (1c224635). A socket that epoll watches runs a callback for each datagram, even for one that it sends | About 0.1 in a profile, and nothing in `peak-loss`. It did not slow one client either. | removed |

The two places change the course of every simulated fleet. Of 16 seeds, `slow-standby` passed a lease on 0.1 s late or more in 11 with them and in 7 without, and `slow-proxy` in 3 and 1. So few seeds cannot tell that from chance.

## What stands in the way

- **A reply costs the kernel 5 µs, and each connection gets about one in each round.** That is 1.1 to 1.3 cores, of which 0.5 is the receiver's half of the loopback. Fewer replies mean longer rounds.
- **Spinning is the price of the tail.** Dozing frontends still took 3.5 to 4.0 cores, so no way of waiting could save over 1.4, and the sequencer's loop saved 0.2 by sleeping.
- **The rest is flat and cold.** The hottest instructions wait for memory, in over a hundred functions.
- **At 1.5 times the load the frontends are not the limit.** They only look full because they spin. Dozing, each took 0.33 to 0.41 of a core, and each execution thread 0.7 to 0.8, in one run that other work disturbed.

Not built: a path past the buffer of gap repair for stamps that come in order (about 0.1 cores), and a cache of expanded keys (0.07, and only with few connections).
