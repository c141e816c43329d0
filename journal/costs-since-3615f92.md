# What the fixes since 3615f92 cost

**Method.** `tidelock bench bench/workloads/peak-loss.toml`, on a virtual machine with 32 AMD EPYC cores. Each commit ran alternately with 3615f92, three times, and every run is listed in its order. No run had a violation.

| commit | p50, ms | p99, ms | seconds that the virtual cores waited for the host |
|---|---|---|---|
| 3615f92 | 1.32, 1.24, 1.48 | 8.2, 3.2, 5.8 | not kept |
| 1229bdd2: the libraries, the gateway and recoveries | 1.34, 1.55, 2.02 | 4.5, 6.7, 7.5 | not kept |
| 3615f92 | 56, 542, 139 | 544, 2,068, 1,012 | 222, 326, 214 |
| 2de70cab: cluster version 3 and lease time | 657, 2,683, 1,802 | 1,711, 5,594, 4,003 | 313, 354, 309 |
| 3615f92 | 1.88, 1.32, 1.32 | 10.3, 3.3, 3.3 | 15, 5, 1 |
| 159b9e2b: the same fixes, on a quieter host | 2.73, 1.31, 1.26 | 21.6, 3.3, 3.1 | 36, 1, 0 |

The first pair differs by less than its noise. In the second, the host gave the machine only 11 to 16 cores' time, so both commits were overloaded.
2de70cab was slower in each round, and also waited longer for the host in each. So those runs neither show a cost nor rule one out.
In the third, the runs that hardly waited for the host agree, and the servers used 37.7 to 40.8 µs of CPU for an operation against 37.5 to 41.9.

## After the last fixes

Each run had `peak-loss` and then `region`. Three small changes followed 71e0a2be: two in releases that await a rotated key, and one in the scrub of damaged spare files.

| run | commit | waited for the host, s | `peak-loss` p50, p99, ms | its CPU, µs | `region` p50, p99, ms | its CPU, µs |
|---|---|---|---|---|---|---|
| 1 | 3615f92 | 213 | 1.57, 8.9 | 39.1 | 16.7, 4,198 | 14.2 |
| 2 | 71e0a2be | 1 | 1.18, 3.0 | 37.8 | 6.3, 13.7 | 13.9 |
| 3 | 3615f92 | 1 | 1.13, 2.7 | 38.1 | 6.0, 12.0 | 13.7 |
| 4 | 71e0a2be | 2 | 1.21, 3.4 | 38.1 | 6.6, 13.7 | 14.1 |
| 5 | 3615f92 | 2 | 1.20, 3.0 | 37.2 | 6.2, 12.4 | 13.7 |
| 6 | 71e0a2be | 1 | 1.22, 3.1 | 37.6 | 6.1, 18.8 | 13.7 |

The CPU is the servers', for an operation. No run had a violation. Run 1 was starved by the host, and its `region` lost 4 live leases and left 163 calls undone. No run of 71e0a2be met such a host.

The rate, p50 and CPU show no cost. The median p99 is 5% higher in `peak-loss` and 11% in `region`, and each p99 of 71e0a2be is above those of runs 3 and 5.
Its generator was also later in `region`, by about 0.6 ms at p99, which latency includes. Three runs do not show the cause.

Each bug's file has its costs in availability, formats and protocol.
