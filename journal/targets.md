# Targets: met and missed

## With rule 5 counting frontends

The code is that of `7317ba1`, except where a row says otherwise. Seeds are fresh, every answer is checked, and times are in ms. Each list has all the runs.

### On one machine of 32 virtual cores

No run had a violation or lost a lease. A star marks a run in which the host took over 1% of the CPU.

| workload | target | runs | |
|---|---|---|---|
| `peak-loss` at `1b5e2a2` | p99 within 1.5 times the floor's | 17.4, 3.13, 2.67: 7.2, 1.05 and 0.06 times (the floor stalled) | met twice |
| | alternated with `914fe5b` | which had 15.2, 2.47, 2.49 | 0.2 to 2.3 worse in each pair |
| | 1.1 datagrams an operation | 1.08, just over 1.10, 1.09 | met twice |
| `pauses` at `1b5e2a2` | p99 20 | 15.8, 17.7, 16.3 | met |
| `narrow-peak` at `1b5e2a2` | p99 within 3 times p50 | 2.33, 2.86, 2.49 times | met |
| `peak-loss` at `6689297` | no worse than `8b8e83c`, alternated | 14.2\*, 12.6, 3.70, 2.75, 3.67, 2.58 against 2.77, 30.3, 2.14, 2.22, 2.75, 2.41 | **missed** |
| `crashes` | stall 50; recovery 250 | 12\*, 13; 3,000\*, 200 | recovery met once |
| `freezes` | stall 70; recovery 500 | 57, 56; 5,200, 500 | recovery met once |
| `narrow-faults` | recovery 500; 1.5 datagrams at worst | 12,300, 5,500; 1.47, 1.34 | recovery **missed** |
| `bare-majority` | p99 20 | 50, 5.6 | met once |
| `catch-up` | p99 5 | 2.5, 2.7 | met |
| `outage` | recovery 5,000 | 5,100, 6,000 | **missed** |
| `narrow-outage` | recovery 10,000 | 16,400, 23,100 | **missed** |
| `narrow-burst` | 1.5 datagrams at worst | 1.38, 1.54 | met once |
| `overload` | the same, and all completed | 1.82, 1.54\*; 0 and 1,239 not completed | **missed** |
| `flood` | p99 within 3 times the floor's | 19.3\*, 7.0: 11.6, 3.9 times | **missed** |
| `proxies-killed` | no lease lost | none in six runs; 6 to 114 beliefs lapsed | met |

The recoveries of `narrow-faults` and `narrow-outage` are longer than in the series below, and we did not trace why. The bench's holders now retry failed renewals, which adds load
after an outage. Recovery is the time to the last slow 100 ms, so one late hiccup sets it.

**Against `8b8e83c`** the median 100 ms of `peak-loss` has a p99 of 2.3 to 2.8 ms, against 2.0 to 2.5. The median call takes 0.1 ms longer, and a call whose datagram is lost pays that twice, since its timeout
follows the latency. We did not find where that time goes. The far worse runs, of either commit, come with stalls of tens of ms that the floor meets too. We did not trace those. [Snapshots](background-writes.md) add 0.1 to 0.6 ms while they last.

**What holds recovery back** is throughput. A backlog drains at 300,000 to 460,000 calls a second, against 250,000 offered. The leader's one thread spends half of its time in the lease machine and a third on
sockets, with no function above 7%. During a recovery the load generator is saturated too.

### On separate machines

Twelve servers and twelve load machines of 4 virtual cores, MTU 1500, 1% loss, three runs at once. **No lease was lost, there was no
violation, and beliefs lapsed only in the two outages.** The hosts were busier than in the earlier series: the worst load machine of a run lost 15 to 47% of its CPU
(earlier 9 to 33%), and the worst server 51 to 193% of one core in its worst 5 s. Traffic passed through tunnels that use those cores, and speeds vary between
nodes and runs, so a difference from the earlier series need not be the code's.

Even without faults, p99 was often over 50 ms. Times are in ms, until p99 stays within 50 ms for a whole second. Where that missed the target, a star marks the
looser measure, as in the earlier series: within twice the p99 before the fault. The site's row always uses twice the p99 before.

| | target | runs | |
|---|---|---|---|
| the peak for 5 minutes | p99 within 5 times the three round trips | all completed; 56, 53, 108: 6.1, 4.95, 8.1 times | **missed** twice; met once, barely |
| loss of the sequencer's machine | 500 | 440\*, 310, 3,020\* | met once; twice by the looser measure |
| loss of the leader's | 500 | 290, 540, 1,230\* | **missed** twice |
| loss of a proxy's | 500 | 390\*, 340, 1,940\* | met once; twice by the looser measure |
| three times the load for 5 s | 1,000 | 2,000\*, 200, 3,300\* | **missed** twice |
| 80% of the leader's CPU taken | all completed | all completed; the leader was replaced after 90, 370, 350 | met |
| all replicas pause for 5 s | 5,000 | 7,700\*, 4,600, 10,000\* | **missed** twice |
| a power cut to all five | 5,000; no failover for overload | 8,640\*, not by the end (about 20,000), 15,790\*; in runs 1 and 3 the new leader was replaced as slow | **missed** |
| the leader's site is cut off | 1,000 | 1,010, 2,120, not by the end (11,560) | **missed** |

The three losses of a machine are one run, and add up. Calls did not complete only in the outages: 130,610, 46,899 and 143,183 in the pause, and 635,589, 2,389,041
and 1,368,133 in the power cut. After the power cut, run 2 had no leader for 2.4 s after the last machine's return. It then stamped 134,000 to 290,000 requests a second,
mostly under the 255,000 offered, with the sequencer on a machine that lost up to 160% of a core. In run 3 the first new leader's log did not advance for about 2 s.

Five sequencers were replaced with no injected fault. Three were replaced as silent, all on one machine of run 2: 0.65 s before the pause, and in the warm-ups of the power cut
and the sites. Two were replaced for `no_answers` during the peak: at 18 s in run 2 (that machine again) and at 207 s in run 3. Within about a second of each, bare pings from
the sequencer's machine took up to 52, 63, 50, 90 and 181 ms; in the last two, only the link to the leader was that slow. So in run 2 the site's cut did not take the stamping
sequencer, which had already moved. Run 2's peak met its target with that failover in it, and against round trips (10.7 ms) that are measured from that machine and to it.

## With the six rules of flow control

The code is that of `a1eaea2`, which `9399a9c` only reformats. Seeds are fresh, every answer is checked, and times are in ms. Each list has all the runs.

### On one machine of 32 virtual cores

No run in this table had a violation or lost a lease, and beliefs lapsed only in the outages. A star marks a run in which the host took over 1% of the CPU.

| workload | target | runs | |
|---|---|---|---|
| `peak-loss` | p99 within 1.5 times the floor's | 2.83, 2.78, 3.11: 1.27, 1.44, 1.60 times | met twice |
| | no worse than `8b8e83c`, alternated | 2.63, 6.29, 19.3 against 2.85, 2.56, 2.10 | **missed** twice; not traced |
| | 1.1 datagrams an operation | 1.09, 1.08, 1.10; 1.08, 1.08, 1.12 | met in five of six |
| `pauses` | p99 20 | 16.4, 17.2, 16.1 | met |
| `narrow-peak` | p99 within 3 times p50 | 2.54, 2.38, 2.40 times | met |
| `crashes` | stall 50; recovery 250 | 15, 14, 15; 100, 200, 200 | met |
| `freezes` | stall 70; recovery 500 | 60, 55, 57; 2,100, 500, 500 | recovery met twice |
| `narrow-faults` | recovery 500; 1.5 datagrams at worst | 400, 400, 4,200; 1.53, 1.25, 1.42 | each met twice |
| `bare-majority` | p99 20 | 107, 6.3, 6.9 | met twice |
| `catch-up` | p99 5 | 2.4, 2.7, 2.5 | met |
| `outage` | recovery 5,000 | 5,000, 5,900, 5,600 | **missed** twice |
| `narrow-outage` | recovery 10,000 | 15,800, 12,600, 13,100 | **missed** |
| `narrow-burst` | 1.5 datagrams at worst | 1.32\*, 1.40\*, 1.55 | met twice |
| `overload` | the same, and all completed | 1.52\*, 1.78, 1.90; 2,219, 1,089 and 0 not completed | **missed** |
| `flood` | p99 within 3 times the floor's | 56\*, 8.9, 4.6: 32, 3.1, 3.3 times | **missed** |

These ran once each, unless a count is given.

| workload | target | result |
|---|---|---|
| `starved-leader`, `starved-sequencer`, `starved-proxy` | no lapse | met, with 1,846, 1,686 and 1,726 left. Behind the starved sequencer, 51,000 calls did not complete. |
| `shared-sockets` at 1,250,000 a second | no lease lost | met; 1.3 million calls did not complete |
| `proxies-paused` | no lease lost | met |
| `proxies-killed` | no lease lost | **missed in 3 of 13 runs,** by 1, 1 and 2 leases: [since fixed](flow-control.md#rule-5-counts-frontends-not-clients) |

### On separate machines

Twelve servers and twelve load machines of 4 virtual cores, MTU 1500, 1% loss, three runs. **No lease was lost, there was no violation, and beliefs lapsed only in
the two outages.** The hosts were busy: the worst load machine of a run lost 9 to 33% of its CPU. Traffic passed through tunnels that use those cores.

Even without faults, p99 was often over 50 ms, which is the usual limit for "normal", and by that limit most of these runs were never normal again. So the times below are
until p99 is within twice what it was before the fault, or within 50 ms.

| | target | runs | |
|---|---|---|---|
| the peak for 5 minutes | p99 within 5 times the three round trips | all completed; 74, 50, 57: 7.3, 6.3, 6.2 times | **missed** |
| loss of the sequencer's machine | 500 | 190, 140, 270 | met only by the looser measure |
| loss of the leader's | 500 | 1,240, 100, 270 | twice, by the looser measure |
| loss of a proxy's | 500 | 1,020, 80, 580 | **missed** |
| three times the load for 5 s | 1,000 | 3,200, 1,800, 2,200 | **missed** |
| 80% of the leader's CPU taken | all completed | all completed; the leader was replaced within 400 | met |
| all replicas pause for 5 s | 5,000 | 7,600, 8,800, 11,100 | **missed** |
| a power cut to all five | 5,000; no failover for overload | over 20,000, 15,600, 18,300; one leader was replaced as slow | **missed** |
| the leader's site is cut off | 1,000 | 8,630, 3,210, 780 | met once |

A backlog drained there at 260,000 to 420,000 requests a second, against 255,000 offered, which explains the slow recoveries. After the power cut the new leader
also answered nothing for 3 s, apparently while it replayed its log. Four sequencers were replaced as silent with no injected fault.
In each case the network had stalled for longer than the timeout of 50 ms: in that second, bare pings from the sequencer's machine took up to 94, 107, 92 and 161 ms, where 3 to 9 ms was usual.
Three of these were on one machine, before the measured part of the run, and delayed all its links. The fourth delayed one link. Such a network needs a longer `failure_timeout`.

## Before the frontends

The figures for the first frontends are in [frontends](frontends.md#results-on-one-machine) and
[frontends-on-separate-machines](frontends-on-separate-machines.md). The rest of this file is older still.

One machine of 32 virtual cores and one disk, default settings, fresh seeds, every answer checked:
`build/tidelock bench bench/workloads/NAME.toml --json`. No run below had a violation, and on one machine
none lost a live holder's lease.

The host has other tenants. *Contended* marks runs in which it kept our cores waiting for 1 to 4 s in each
second, against under 0.05 s when quiet. Runs are at `06c7370` unless marked \* for `aca4107`, which differs
by [one fix to the lease clock](audit.md). One later fix, to a candidate's patience, was not measured.

## The main number

`peak-loss`, in alternation with the [baseline](baseline.md) and the floor; milliseconds.

| | p50 | p99 | p99.9 | datagrams an operation |
|---|---|---|---|---|
| **Tidelock**\* | 1.02, 0.86, 0.92 | **2.36, 2.01, 2.30** | 3.6, 4.7, 5.0 | 1.05 |
| the floor just before each, without loss | 0.99, 0.88, 0.88 | 2.41, 1.43, 1.79 | 8.2, 3.6, 2.7 | 1 |
| baseline | 10, 293, 1.7 | 890, 1,975, 1,062 | 1,661, 2,443, 1,511 | 1.9 to 2.1 |
| Tidelock, on a somewhat busy host | 1.34, 1.11, 1.12 | 8.6, 3.7, 5.2 | 15, 9.0, 11 | 1.14, 1.08, 1.09 |
| the floor just before each | 1.30, 1.19, 1.03 | 2.86, 2.33, 1.84 | 4.5, 4.0, 3.2 | 1 |
| baseline | 355, 1.7, 4.3 | 1,455, 666, 1,136 | 2,356, 1,339, 2,096 | 1.6 to 1.7 |

Met when quiet: all completed, p99 was 1.0 to 1.4 times the floor's p99 (target 3), and p99.9 1.5 to 3.3 times
(target 8). On the busier host one run of three was at the limit in p99, and over it in datagrams. Part of the gain over
the baseline is [the load generator's](latency.md). The work since `caac62a` (p99 2.26 to 2.77) bought
headroom, not a lower p99.

## Steady load

| workload | target | result | |
|---|---|---|---|
| `peak` | p50 within 1.5, p99 within 2 times the floor's | on the busier host p50 was 0.8 to 1.2 times, and p99 1.2, 2.3 and 2.8 times; 1.0 and 1.8 ms when quiet, at `af3b6f7` or just before | p50 met; p99 met once in three |
| `server-gaps` | 2,500 gaps a second, all complete, no stall over 20 ms | 2,676 a second; stall 7 ms; p99 4.3 ms; one needless view change. The loss is between servers only; `gap-storm` has 1,000 a second and a p99 of 13 ms | met |
| `no-op-storm` | the same, with no-ops | 2,722 a second; stall 2 ms; p99 8.6 ms | met |
| `twice-the-peak` | 99.9% complete, p99 under 50 ms | all complete; p99 271 ms | **missed** |
| `shared-sockets` | 2,000,000 a second at a p99 under 10 ms | 500,000, with a p99 of 42 ms; once 5.8 ms. [The leader is full](replica-cost.md) near 600,000 | **missed** |
| `many-clients` | 300,000 clients at the peak | all complete; p50 1.0 and p99 12 ms | held, but p99 over 10 ms |
| `one-client` | p50 within 1.25 times the floor's | 0.71 against 0.76 ms at 100 a second; [1.25 and 1.28 times](one-client.md) at 2,000 | met; just missed at 2,000 |
| `hot-locks`, `long-line` | hand-over p99 within 5 times the floor's p99; 10,000 waiters at a constant cost | 3.0 and 2.1 ms; [the same cost](hot-locks.md) with 1,000 or 30,000 | met |
| footprint | 1 GiB of memory, 2 GiB of disk, flat for 30 minutes | 767 and 498 MiB, flat after the first 12 minutes | met |
| `idle` | under 10% of a core | 4.8% | met |
| `junk` | 100,000 junk packets a second lose no lease | none lost in two contended runs, at `af3b6f7` or before | met |
| sealing | under 10% of server CPU | 7.9% of a total that includes spinning, at `af3b6f7` or before | met |
| `make compare`\* | ten times etcd's replicated rate, at a lower p99 | 250,000 at 1.7 to 1.9 ms, against 20,000 at 49 to 76 ms, of which two thirds are replicated ([figures](../docs/compare.csv)) | met |

## Failures

`recovery_ms` counts any later 100 ms with a p99 over 20 ms against the fault, whatever its cause.

| workload | target | result | |
|---|---|---|---|
| `crashes` | stall 50 ms | 17\*; contended 14, 17, 17 | met |
| | recovered in 250 ms | 3.5 s\*: normal 200 ms after each kill, but slow again soon after each return. 100 ms at `970a499`; contended 0.3 to 12 s | **missed** in most runs |
| `two-crashes` | the same | contended: stall 16 ms, never calm. Quiet at `af3b6f7` or before: 17 ms, and no 100 ms was bad | stall met |
| `crashes-in-flight` | the same, with 20,000 in flight | stall 6 ms\* with 19,341 and 23,941; recovered in 5.5 s. Contended: 24 ms with 58,956 | stall met; recovery **missed** |
| `freezes` | stall 150 ms; recovered in 500 ms | 53 ms and 199 ms; contended 54 and 60 ms, and 6 s | met when quiet |
| `follower-faults` | no stall over 20 ms, no view change | contended: 10 ms; none | met |
| `rolling-restart` | no failed request | all 5.0 million completed; stall 5 ms, at `af3b6f7` | met |
| `catch-up` | voting in 10 s; p99 within 1.5 times; 1 and 2 GiB | 2.7 s\*; p99 2.1 ms over the run; 742 and 496 MiB. Contended: 4.3 s, and p99 544 ms | met when quiet |
| `empty-disk` | the same | 2.6 s; p99 2.2 ms over the run; but one view change, with a stall of 30 ms | met, with that blemish |
| `overload` | never below the peak rate | quiet\*: all completed; the worst 100 ms had 92% of the peak rate. Contended: 3 to 4% not completed, and the worst had a fifth | nearly, when quiet |
| | normal within 2 s | 2.1 s after three times the peak, and 5.5 s after six times ([overload.md](overload.md)) | **missed** |
| `runners-die` | the next waiter holds within 100 ms; the others' p99 within 2 times | contended: 9.9 ms; 9.8 ms. Quiet at `af3b6f7` or before: 7.4 ms; 2.5 ms | met when quiet |
| `blackout` | serving in 5 s, no collapse | contended: stall 2.8 s; all but one operation completed | met |
| `soak` | 30 minutes, no needless failover | all 452 million completed; p99 3.9 ms; **one failover**, with a stall of 116 ms. Builds and tests shared the machine for part of the run | **missed** |
| separate machines | 250,000 a second | 100,000, or 150,000 with four sequencer machines. [Three runs near the limit lost live leases](separate-machines.md) | **missed** |

## What holds the rest back

- **The leader's one thread** costs 1.5 us an operation, so a group is full near 600,000 a second. That decides
  `shared-sockets`, and how fast a burst drains.
- **The machine.** At twice the peak, the generator and the servers want 28 of its 32 cores. The floor's own
  p99 is 40 to 50 ms there.
- **Quick retries.** They win the main number, but double the load in any hiccup. So near a limit, a hiccup
  of 10 ms becomes a second of slow answers. That is our best guess for the slow recoveries too.

The soak's figure for CPU (4 cores, against 10 in shorter runs) is wrong. Probably the bench does not count
a sequencer that was replaced without its knowing.
