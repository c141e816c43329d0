# The targets at the end of 0.3

These runs follow [the last scorecard](scorecard-after-overload.md), and were made by someone who wrote none of the code.
**`region` completes a million operations a second at a p99 of 12 to 21 ms, and so misses its 10.** It meets that at 700,000. Every fault at a million misses a target.

## Method

Each section ran on its own fresh machine of 32 virtual AMD EPYC cores and 128 GiB that ran nothing else, though its host had other tenants.
Each commit was built with `make`, and used its own generator. No workload was shortened, and no run was discarded.

```sh
build/tidelock bench bench/workloads/NAME.toml --json
```

Times are in ms. The columns and the floor are as in [the first scorecard](scorecard-at-0.3.md#method). A † marks a `steal` over 1%; that run's latencies mean little.
`slow` is the total of the 100 ms windows whose p99 is 20 ms or more. **A miss is in bold,** with its target in brackets. Every call completed, except where a count is given.

## The second target: `badb5a00` alone

These ran in the order of the rows. No run had a violation, a lost lease or a lapsed belief. In each, every replica finished a snapshot and stayed within 4,096 MB.
Two later changes are not in them: `dfed379f` to a client's renewals, and `bb9c1a62` to the wait before a no-op.

| workload | rate | p50 | p99 | p99.9 | cpu | late | steal | MB a replica | slow, s | other |
|---|---|---|---|---|---|---|---|---|---|---|
| `region` | 1,004,962 | 6.83 | **20.72** (10) | 31.77 | 13.84 | 3.71 | 1.27† | 3,548 | 4.7 | |
| `region-hot` | 888,558 | 55.46 | **30,301** (10) | 32,718 | 15.66 | 27.85 | 0.17 | 3,536 | 30.0 | **2,701,641, or 9.2%, never completed** (0) |
| `region`, `--rate-factor 0.7` | 703,441 | 5.03 | 8.96 | 32.15 | 16.19 | 0.58 | 0.06 | 3,455 | 1.1 | |
| `region-zone` | 908,056 | 15.23 | 115.86 | 263 | 14.47 | 27.25 | 2.53† | 3,847 | **29.2** (3) | stall 73; 3,029, or 0.007%, never completed; caught up in 11.9 s; a view change |
| `region-burst` | 1,204,985 | 52.25 | 3,364 | 3,890 | 13.27 | 126.30 | 1.48† | 3,604 | **19.9** (6) | drained in 7.0 s; a view change with no fault, which was not traced |
| `region-holders` | 1,653,238 | 4.99 | **12.11** (10) | 24.58 | 5.46 | 0.55 | 0.22 | 3,864 | 0.5 | 0.08 requests an operation |
| `capacity`, `--rate-factor 0.5` | 1,252,225 | 3.35 | **19.82** (10) | 34.39 | 9.99 | 1.29 | 0.44 | 3,320 | 1.5 | |
| `region` | 1,004,630 | 6.18 | **13.23** (10) | 23.41 | 13.78 | 1.31 | 0.07 | 3,511 | 0.6 | |
| `region-herd` | 458,635 | 4.71 | 4,747 | 26,254 | 17.86 | 0.75 | 0.03 | 2,351 | **9.4** (5) | **27,861, or 0.12%, never completed** (0.1%) |
| `region-catch-up` | 1,004,644 | 6.31 | **26.99** (15) | 118 | 13.43 | 1.97 | 0.06 | 3,826 | 4.1 | caught up in 10.7 s; a view change |
| `shared-sockets`, `--rate-factor 0.375` | 750,005 | 1.99 | 3.77 | 5.19 | 12.94 | 0.44 | 0.02 | 1,018 | 0 | |
| `region` | 1,004,830 | 6.22 | **12.07** (10) | 18.21 | 13.83 | 1.30 | 0.11 | 3,504 | 0.3 | |
| `capacity` | 2,499,170 | 4,639 | **8,164** (20) | 8,748 | 5.59 | 6,897 | 0.16 | 3,618 | 30.0 | |
| `region`, `--rate-factor 0.7` | 703,346 | 5.12 | 9.09 | 13.95 | 14.99 | 0.53 | 0.02 | 3,459 | 0.4 | |
| `region-watchers` | 1,004,952 | 7.36 | 17.96 | 39.20 | 14.04 | 2.05 | 0.10 | 3,457 | 4.9 | no missed change |

| the lag in `region-watchers` | changes told | p50 | p99 | most |
|---|---|---|---|---|
| 100,000 narrow watchers | 748,869 | 23 | 52 | 927 |
| 400 of one prefix | 84,253,200 | 49 | **107** (100) | 179 |
| one of everything | 13,219,251 | 28 | 2,604 | 2,843 |

- No 100 ms of the three full runs of `region` had a p99 over 50 ms. The last scorecard had eleven and twelve such spells. [Part of that gain is the generator's](region-at-ten-ms.md#the-changes).
- The rate counts calls that completed after the measured time too. So `capacity` did not hold 2.5 million a second: its generator fell 7 s behind.
- `region-herd` was slow from the hosts' return at 20.0 s until 29.1 s, on a quiet host. The 4.8 s of [a shortened run on faster cores](backlogs.md#region-herd-lacked-only-execution) did not repeat.
- The host disturbed `region-zone` and `region-burst`, but their [shortened runs on a quiet host](backlogs.md) missed too.
- `2b3d9dc` allows 3,000,000 leases, so it refuses the preloads of `region` and `capacity`. It was not tried on `region-holders` and `region-herd`, which have no preload.

## The first target: `2b3d9dc` and `9b557f34`

No run had a violation or a lost lease. Beliefs lapsed only in `narrow-outage`, whose outage outlasts its shortest TTLs.
The commits ran in turn, the release first, for the first three workloads. The release's `narrow-faults` and `overload` ran ten minutes after the new commit's.
`peak-loss` should stay within 1.5 times the floor's p99, the floor's CPU, and 1.1 datagrams an operation.

| workload | commit | rate | p50 | p99 | cpu | late | steal | slow, s | other |
|---|---|---|---|---|---|---|---|---|---|
| `peak-loss` | `2b3d9dc` | 250,826 | 4.32 | 23.15 | **44.09** (25.1) | 1.47 | 3.97† | 2.8 | **4.65** times the floor's 4.98; **1.25** datagrams |
| | | 251,055 | 1.19 | 5.20 | **42.61** (24.4) | 0.07 | 0.67 | 0 | 0.96 times 5.44; **1.12** |
| | | 249,251 | 181 | 589 | **33.85** (25.8) | 403 | 19.56† | 15.0 | **270** times 2.18; 0.97 |
| | `9b557f34` | 250,770 | 1.23 | 2.99 | **36.82** (25.9) | 0.06 | 0.16 | 0 | 0.94 times 3.19; 1.07 |
| | | 250,833 | 1.50 | 10.08 | **38.49** (25.2) | 0.07 | 3.53† | 0.2 | **3.00** times 3.36; **1.13** |
| | | 251,103 | 1.29 | 3.10 | **37.58** (25.9) | 0.06 | 0.12 | 0 | **1.53** times 2.03; 1.07 |
| `narrow-peak` | `2b3d9dc` | 251,236 | 4.43 | 10.67 | 44.71 | 0.08 | 0.01 | 0.2 | p99 is 2.41 times p50; 1.04 datagrams |
| | `9b557f34` | 250,756 | 4.99 | 14.30 | 48.40 | 0.07 | 0.30 | 1.2 | 2.87; 1.06 |
| `bare-majority` | `2b3d9dc` | 254,374 | 1.19 | 13.39 | 41.82 | 0.08 | 0.03 | 0.8 | |
| | `9b557f34` | 254,059 | 1.26 | 4.93 | 36.84 | 0.06 | 0.03 | 0.1 | |
| `narrow-faults` | `2b3d9dc` | 254,202 | 4.61 | 39.47 | 43.66 | 0.08 | 0.02 | 2.2 | recovery 400; at worst 1.23 datagrams |
| | `9b557f34` | 253,888 | 4.86 | 39.96 | 46.35 | 0.07 | 0.09 | 4.2 | **recovery 10,900** (500); drained in 399; 1.31 |
| `overload` | `2b3d9dc` | 377,998 | 22.57 | 1,831 | 30.32 | 55.09 | 0.02 | 8.6 | at worst **1.69** datagrams (1.5); a view change |
| | `9b557f34` | 378,192 | 18.09 | 2,226 | 31.71 | 2,223 | 0.05 | 8.8 | **3.74** (1.5) |
| `flood` | `9b557f34` | 253,681 | 4.72 | 35.58 | 61.30 | 0.13 | 0.02 | 5.6 | **18.73** times the floor's 1.90 (3) |
| `outage` | | 249,078 | 1.25 | 3,042 | 40.86 | 0.33 | 0.02 | 3.4 | stall 2,997; **recovery 11,300** (5,000); drained in 300 |
| `narrow-outage` | | 235,039 | 5.28 | 27,248 | 48.76 | 1.32 | 0.04 | 10.8 | stall 5,008; **recovery 25,700** (10,000); drained in 4,999; 433,589, or 5.8%, never completed; 2,846 lapses |
| `blackout` | | 251,016 | 1.18 | 1,861 | 39.22 | 0.08 | 0.01 | 2.3 | **stall 1,257** (700); **recovery 2,400** (1,500) |
| `pauses` | | 250,951 | 1.38 | **22.31** (20) | 45.48 | 0.06 | 0.02 | 1.0 | |
| `crashes` | | 253,999 | 1.19 | 10.19 | 38.35 | 0.07 | 0.02 | 0.3 | stall 24; recovery 200 |
| `freezes` | | 254,231 | 1.18 | 42.28 | 38.16 | 0.06 | 0.01 | 0.6 | stall 59; recovery 499.8 |
| `narrow-burst` | | 312,765 | 5.43 | 541 | 38.92 | 8.48 | 0.03 | 3.5 | at worst 1.30 datagrams |
| `peak-loss` under `taskset -c 0-15` | | 250,863 | 1.14 | 3.63 | 35.14 | 0.13 | 0.01 | 0 | **2.85** times the floor's 1.27 (2) |
| `holders` | | 242,282 | 0.88 | 2.01 | 21.91 | 0.07 | 0.01 | 0 | 0.19 requests an operation |
| `catch-up` | | 254,213 | 1.14 | 2.77 | 36.96 | 0.06 | 0.01 | 0 | |
| `holders-mixed` | | 241,570 | 0.90 | 1.99 | 24.55 | 0.05 | 0.01 | 0 | 0.26 datagrams an operation |

- **Three workloads were worse than in the release,** in one pair each: `narrow-peak`, `narrow-faults` and `overload`. None was traced. In `overload` the new generator was 2.2 s late.
- `flood` had a p99 of 13.5 at `f1f8f141`, and `pauses` one of 17.8 at `130367f9`. Single runs cannot tell whether they have regressed.
- Recovery counts until the last slow window. `outage` was normal 0.3 s after its end, and missed by one later window.

## Not run

For lack of time, `2b3d9dc` ran only the five workloads above. [The first scorecard](scorecard-at-0.3.md) has it on several more.
Only `region` and `peak-loss` ran three times. `large-blackout` and `make compare` were not run.
