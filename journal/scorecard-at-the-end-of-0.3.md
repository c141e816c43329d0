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
| 400 of one prefix | 84,253,200 | 49 | 107 | 179 |
| one of everything | 13,219,251 | 28 | 2,604 | 2,843 |

- No 100 ms of the three full runs of `region` had a p99 over 50 ms. The last scorecard had eleven and twelve such spells. [Part of that gain is the generator's](region-at-ten-ms.md#the-changes).
- The rate counts calls that completed after the measured time too. So `capacity` did not hold 2.5 million a second: its generator fell 7 s behind.
- `region-herd` was slow from the hosts' return at 20.0 s until 29.1 s, on a quiet host. The 4.8 s of [a shortened run on faster cores](backlogs.md#region-herd-lacked-only-execution) did not repeat.
- The host disturbed `region-zone` and `region-burst`, but their [shortened runs on a quiet host](backlogs.md) missed too.
- `2b3d9dc` allows 3,000,000 leases, so it refuses the preloads of `region` and `capacity`. It was not tried on `region-holders` and `region-herd`, which have no preload.
