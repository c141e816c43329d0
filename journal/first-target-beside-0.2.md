# The first target beside release 0.2.0

**The problem.** After the work for a million clients, [single runs](scorecard-after-overload.md) suggested that the first target had regressed. Several of its faults had not been run at all.

**What we found.** `peak-loss` and one client are as fast as before, and 16 cores are much faster. `narrow-peak` had regressed, and one cause is mended. Two regressions stay: small machines by 5 to 10%, and the restart of two replicas on one machine.

## Alternate runs

`2b3d9dc` (old) and `f1f8f141` (new) ran in turn on fresh machines of 32 virtual cores, with `tidelock bench NAME.toml --json`. Each cell is one run's p50 and p99 in ms, and the servers' CPU in us an operation.
A star marks over 1% steal. No run had a violation or a lost lease.

| workload | old | new |
|---|---|---|
| `peak-loss` | 1.22, 3.66, 43.6; 1.44, 9.70, 43.2; 1.70, 21.7, 42.8\* | 10.3, 85.8, 49.7\*; 1.40, 22.4, 41.0\*; 1.28, 3.26, 38.3 |
| `narrow-peak` | 4.54, 10.5, 45.7; 9.48, 58.7, 44.7\*; 4.59, 11.7, 46.0 | 11.8, 94.6, 46.7\*; 6.76, 20.1, 50.3\*; 13.2, 45.3, 44.6\* |
| `peak-loss` on 16 cores | 35.9, 273, 30.2 | 2.92, 24.5, 35.5 |
| `hot-locks` | 2.77, 33.5, 43.3\* | 1.31, 14.7, 43.1 |
| `crashes` | 1.42, 18.9, 42.7\*; recovery 3,800 | 1.14, 12.3, 39.3; recovery 300 |
| `one-client` | 0.75, 1.31, 5,489 | 1.17, 2.32, 7,236 |
| `peak-loss` at 0.02 on 2 cores | 1.79, 5.66, 278 | 2.36, 12.8, 286 |
| `peak-loss` at 0.1 on 4 cores | 2.42, 8.16, 90.1 | 2.68, 12.0, 90.8 |
| the floor | 1.03, 2.48, 25.4 | 0.94, 1.86, 25.7 |

That host was noisy, so the small cases ran again on a quiet one, for 4 or 5 s, with 50,000 leases and 3,000 runners.

| workload | old | new |
|---|---|---|
| `one-client` | 0.86, 1.68, 6,229; 0.80, 1.43, 5,974; 0.80, 1.50, 5,935 | 0.81, 1.85, 5,342; 0.81, 1.47, 5,802; 0.78, 1.46, 5,533 |
| 0.02 on 2 cores | 1.32, 3.15, 290; 1.32, 3.13, 287; 1.40, 3.34, 298 | 1.54, 3.83, 295; 1.36, 3.29, 302; 1.45, 3.50, 299 |
| 0.1 on 4 cores | 1.32, 3.12, 102; 1.26, 3.07, 101; 1.29, 3.05, 100 | 1.44, 3.42, 96; 1.40, 3.25, 96; 1.41, 3.59, 95 |

The faults ran there once each, at `f1f8f141` alone.

| workload | result | target |
|---|---|---|
| `catch-up` | p99 3.11 | met |
| `outage` | recovery 4,199 | met |
| `narrow-burst` | at worst 1.27 datagrams an operation | met |
| `bare-majority` | p99 61.9; slow for 2.9 s | 20 |
| `narrow-faults` | recovery 11,700; slow for 7.0 s in all; 1.35 datagrams | 500 |
| `narrow-outage` | recovery 26,600; 292,218 calls never completed | 10,000 |
| `overload` | at worst 3.21 datagrams; the generator was 2.1 s late | 1.5 |
| `flood` | p99 13.5 | about 6 |

All further runs were short ones, on a machine that shared its disk and eight of its cores with other work.

## A proxy's sending thread

That thread was added for `region-zone`, where a proxy has 167,000 calls a second. In `narrow-peak` it has 31,000, and each round of answers was just large enough to be handed over.
The thread now rests below 50,000 calls a second. A higher bound on the batch was not tried, since it would also have changed `region-zone`.
The usual p99 is the median of the p99s of each 100 ms.

| `narrow-peak`, 6 s | p50 | p99 | usual p99 | CPU |
|---|---|---|---|---|
| `2b3d9dc` | 4.26\* | 98.2 | 11.8 | 45.1 |
| with the thread | 6.17\*, 5.05 | 19.7, 21.0 | 16.1, 14.6 | 46.0, 46.0 |
| without it | 4.99\*, 4.45 | 20.2, 15.1 | 14.9, 11.2 | 44.8, 43.8 |
| later, on a busier machine: with the thread | 9.96\*, 8.35\* | 39.7, 57.3 | 29.9, 24.8 | 41.6, 42.9 |
| in turn with those: **it rests** | 7.99\*, 5.90\* | 36.4, 30.5 | 25.7, 18.6 | 39.2, 43.9 |

The median was better without the thread in all four pairs. No quiet run shows yet whether that is the whole regression, and `region-zone` was not run again.

## Small machines: not traced

Two clusters ran at once, on four cores each and one disk, and then swapped cores. Neither of the first two guesses was right.

| change | p50 without it | p50 with it | p99 without it | p99 with it |
|---|---|---|---|---|
| followers do not doze | 1.36, 1.41 | 1.44, 1.47 | 36.1, 7.4 | 11.2, 8.6 |
| every read is logged | 1.59, 1.44 | 1.76, 1.55 | 8.9, 29.1 | 11.8, 16.8 |
| the sequencer lingers for a quarter of its usual save | 1.61, 1.52 | 1.49, 1.39 | 9.8, 10.7 | 37.9, 22.0 |

The longer linger wins the median back, but its tail was worse in both runs, so it was not kept. It deserves a quiet machine.
An earlier trial of six clusters at once saturated the disk, and showed nothing.

## `bare-majority`: a restart now takes many cores

The bare majority is fast. Calls are slow only while the two killed followers return, on the same cores and disk. Each reads its journal on four threads and touches new memory on up to eight, and the two took up to seven cores.
The running servers' threads then waited for a core for up to a quarter of the time. The size of the donor's reads, our first guess, made little difference to a sync in a microbenchmark.

One part was waste: a laggard replayed its old log throughout the transfer of the snapshot that would replace it. It no longer does.
That did not end the regression: p99 was 9.2 at `2b3d9dc`, 33.6 and 16.4 before the change, and 28.9 after it. A replica that restarts gently while the group serves without it was not tried.

## `narrow-faults`

In one traced run, most of each fault's delay was over within 400 ms. But recovery counts until the last window with a p99 of 20 ms before the next fault.
The steady p99 was near that, and all replicas' syncs twice stalled together for 50 to 65 ms. It has not run since the sending thread rests.
