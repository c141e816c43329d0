# Targets: met, missed and not yet measured

One machine of 32 virtual cores and one disk, default settings, fresh seeds, every answer checked:
`build/tidelock bench bench/workloads/NAME.toml --json`. The host has other tenants. "Contended" marks
runs in which it kept our cores waiting for 24 to 80 s in all, against under 4 s otherwise.

## The main number

`peak-loss`, commit `caac62a` and the [baseline](baseline.md) in alternation; milliseconds.

| | p50 | p99 | p99.9 | datagrams an operation |
|---|---|---|---|---|
| baseline | 3.2, 1.7, 1.6 | 711, 766, 769 | 1,451, 1,928, 1,529 | 1.94, 2.10, 1.92 |
| **`caac62a`** | 0.97, 0.90, 0.95 | **2.77, 2.33, 2.26** | 12.6, 9.5, 4.0 | 1.06 |
| the same, with `tidelock monitor` running | 1.00, 0.92, 0.89 | 2.76, 2.51, 2.32 | 6.3, 5.9, 5.9 | 1.06 |
| the floor, without loss | 1.05, 0.86, 0.84 | 2.84, 1.30, 2.04 | 4.5, 1.7, 3.2 | 1 |

Met: every operation completed, p99 was 1.0 to 1.8 times the floor's p99 (target 3), and p99.9 was 2.0 to
7.3 times it (target 8). It is fragile: a contended run had a p99 of 13.9 ms, and four runs of 3 s had 3.2
to 43 ms ([alternatives.md](alternatives.md)).

## The rest

One run each unless several are listed, at commits from `11e1225` to `af3b6f7`. None had a violation.

| workload | target | result | |
|---|---|---|---|
| `peak` | p50 within 1.5, p99 within 2 times the floor's | 1.0 and 2.3 ms over 8 s; 1.0 and 1.8 ms over 15 s. The floor's, in other sittings, were 0.9 and 1.3 to 2.8 | met |
| `server-gaps` | 2,500 gaps a second, all complete, no stall over 20 ms | 2,630 to 2,680 a second; all complete; stalls under 10 ms; p99 3.3 to 20 ms, in four runs of 3 s at `48ebf26`. With 20% loss for clients too (`gap-hurricane`): 2,200 a second, p99 767 ms, 2 incomplete ([gap-repair.md](gap-repair.md)) | met between servers |
| `no-op-storm` | the same, with no-ops | 2,600 and 2,680 a second; all complete; stalls under 3 ms; p99 8.5 and 10 ms, at `48ebf26` | met |
| `peak` at twice the rate | p99 under 50 ms | p99 3.1 s, with the generator 1.8 s late; before the overload work | missed |
| `shared-sockets` | 2,000,000 a second | a replica's thread is full at about 300,000 ([overload.md](overload.md)) | missed |
| `many-clients` | 300,000 clients at the peak | **collapsed**: 95% completed, p50 4.6 s, 4 live leases lost; the generator was 3 s late | missed |
| `one-client` | p50 within 1.25 times the floor's | 1.01 and 1.11 times at 100 a second, and 1.25 and 1.28 times at 2,000, with the floor at the same rate ([one-client.md](one-client.md)) | met at 100, just missed at 2,000 |
| `hot-locks` | hand-over p99 within 5 times the floor's p99 | 3.4 and 3.7 ms; a release costs the same with 1,000 or 30,000 waiters ([hot-locks.md](hot-locks.md)) | met |
| footprint | 1 GiB of memory, 2 GiB of disk, flat for 30 minutes | 729 and 496 MiB over 90 s | 30 minutes not run |
| idle | under 10% of a core | 6.4% at `48ebf26` | met |
| `junk` | 100,000 junk packets a second lose no lease | none lost at the full peak in two contended runs; p99 43 and 48 ms | met |
| sealing | under 10% of server CPU | 7.9% at the peak, of a total that includes spinning | met |
| `crashes` | stall 50 ms | 17, 12, 16, and 12 contended | met |
| | recovered in 250 ms | 100 and 200 ms; 6.4 s and 5.1 s (contended), where a later bad 100 ms counts against the fault | met twice in four |
| `two-crashes` | the same | stall 17 ms; no 100 ms was bad | met once |
| `freezes` | stall 150 ms; recovered in 500 ms | stalls 53, 55, 57 ms; 200 ms, 200 ms, and 5.9 s for the same reason | stall met |
| `follower-faults` | no stall over 20 ms, no view change | 6 ms; none | met once |
| `rolling-restart` | no failed request | all 5.0 million completed; stall 5 ms | met once |
| `catch-up` | voting in 10 s; p99 within 1.5 times | 2.7 s; p99 3.0 ms over the run | met once |
| `empty-disk` | the same | | not measured |
| `runners-die` | the next waiter holds within 100 ms | 7.4 ms; the others' p99 2.5 ms | met once |
| `blackout` | serving in 5 s, no collapse | stall 2.4 s; all complete; normal after 8.9 s | met once |
| `overload` | never below the peak rate; normal in 2 s | **collapsed** (contended): 45% completed, falling to almost none, and 130 live leases lost | missed |
| `soak` | 30 minutes, no needless failover | | not measured |
| separate machines | 250,000 a second | 100,000, or 150,000 with four sequencer machines; see [separate-machines.md](separate-machines.md) | missed |
| `make compare` | ten times etcd's rate, at a lower p99 | 250,000 at 6.5 ms against 10,000 at 41 ms ([the figures](../docs/compare.csv)); 7.6 to 10 times the best that etcd has reached on such a machine | met once |

**What to do next.** Overload first: once a backlog is over 5 s old, its writes time out into resolves,
and it never drains. The generator shares the machine and cannot offer the bursts, so the two must be
told apart on separate machines. Then the lease machine, whose 2 to 3 us an operation is the ceiling of
one group.
