# A million a second on separate machines

**Both targets were missed, and the machines' own network was the limit.** The sequencer's tunnel was full at 500,000 requests a second, where one run in three completed every call.
Both runs at 350,000 did. Only at 250,000 was p99 within five times the bare round trips. With a socket for each client, four proxies carried 250,000 at a p99 of 88 ms at best.

**Four of five power cuts lost one live lease each, and three runs had leases that lasted too long.** Two causes are mended, and both faults still occur.
No run gave a lease to two holders, or showed a lost write. The upgrade from `2b3d9dc` was clean.

## The question

One machine cannot show whether the main job holds when every client has its own socket and the sequencer's copies cross a real link.
At a million requests a second, the load generator and the servers also fill its 32 cores together, so neither's limit can be told from the other's.

1. What do Tidelock's own datagrams get through one machine's link? The sequencer needs about 2.3 Gbit/s for a million requests a second.
2. What is the highest rate that three zones hold with 1% loss, and what limits it? The targets are 1,000,000 a second with a p99 within
   five times the bare round trips, and 250,000 a second on four proxies. [Earlier commits](frontends-on-separate-machines.md) had a p99 of 22 ms with eight proxies, and 79 ms with four.
3. At that rate, is every answer right when a zone is lost in silence and returns, and when all replicas lose power?
   Is it right through an upgrade from `2b3d9dc`, at a rate that `2b3d9dc` can carry?

The first question needs only a few machines, and its answer decides how many the others need.

## Method

There were five replicas, two sequencers, up to six proxies and seven load machines, each a virtual machine of 4 to 8 cores.
**The MTU was 1500,** except where the next section says otherwise, and every machine lost 1% of what it sent, also during setup.
All of a machine's traffic goes through a tunnel, which is one thread on its own cores. The three zones had no added delay, since the machines were 1.3 to 3.5 ms apart already.
Every run had a fresh cluster with its quotas lifted, and was driven and checked by [`bench-merge`](../docs/internals/bench.md#an-existing-cluster-and-several-load-machines).

- `narrow-peak` gives each of 30,400 clients a socket. `region` has a million clients, of which 106,000 have their own. We did not try a million sockets: a load machine had 16,384 ports.
- **Bare** is the sum of a call's round trips (client to proxy, proxy to sequencer, sequencer to replica), as medians of UDP echoes just before the run. It leaves out the sync.
- **Stolen** is the most that any one machine lost to its host, in percent of a core, over the measured time. For power cuts it leaves out the replicas.
- **No-ops** count from the cluster's start, or from a power cut, until about the run's end.

**The hosts were noisy, and we chose among them.** In set A we replaced five machines after the first run, and three more before the faults.
Set B had 24 machines, and before most runs the 20 calmest got the roles. Processors differ by up to a factor of two. Each row is one run, so small differences mean nothing.

## The link

One machine sent to three for 1.5 s, with no loss. A small program sent datagrams of Tidelock's largest size, 1,452 bytes, in trains as the sequencer does (`UDP_SEGMENT`).

| the most that arrived, Gbit/s | MTU 1500 | MTU 60000 |
|---|---|---|
| one at a time | 2.4 | 3.0 |
| trains of 8 | 3.3 | 3.5 |
| trains of 40 | 3.0 to 3.5 | 3.6 to 3.8 |
| datagrams of 120 bytes, a second | 277,000 | 291,000 |

The MTU hardly matters, since Tidelock's datagrams fit 1500 either way. We guessed from these figures that a million would fit, and were wrong.
At 500,000 a second the real sequencer sent 1.4 Gbit/s, but it also received 0.54, and served many more peers. Its tunnel was then 87 to 91% busy, and dropped datagrams.
Its main thread was 55% busy, and no replica's thread over 60%. So a million needs about 2.8 Gbit/s out and 1.1 in, by calculation.

## Steady load

Every call completed, with no violation, lost lease or lapsed belief, unless the row says otherwise.

| `region`, a second | set, commit | measured s | p50 / p99 ms | bare ms | stolen | no-ops | |
|---|---|---|---|---|---|---|---|
| 250,000 | B `422eb66c` | 20 | 13 / **27** | 6.9 | 70 | 11 | within five times bare |
| 350,000 | A `b2054abd` | 15 | 16 / 49 | 6.9 | 68 | 1,503 | |
| 350,000 | B `bb9c1a62` | 45 | 12 / 103 | 5.1 | 191 | 3 | |
| 500,000 | A `b2054abd` | 15 | 35 / 6,743 | 6.4 | 262 | 4,345 | 1.2% incomplete; **3 `late_expiry`** |
| 500,000 | A `fd71f9dc` | 15 | 171 / 5,002 | 6.8 | 381 | not read | 0.6% incomplete; a needless failover |
| 500,000 | B `422eb66c` | 15 | 22 / 1,225 | 4.7 | 233 | 20 | |
| 1,000,000 | B `422eb66c` | 8 | 3,534 / 12,896 | 8.2 | 211 | 193 | 31% incomplete; the sequencer sent no more than at 500,000 |

| `narrow-peak`, proxies | set, commit | measured s | p50 / p99 ms | bare ms | stolen | no-ops | |
|---|---|---|---|---|---|---|---|
| 4 | A `2b3d9dc` | 15 | 27 / 415 | 6.2 | 183 | 129 | |
| 4 | A `b2054abd` | 15 | 61 / 1,145 | 10.8 | 388 | not read | five load machines; 90 calls incomplete |
| 4 | A `b2054abd` | 15 | 32 / 103 | 6.8 | 190 | 651 | |
| 4 | A `fd71f9dc` | 10, 10 | 28 / 88, 20 / 133 | 8.0, 7.1 | 333, 344 | not read, 101 | two runs |
| 4 | A `fd71f9dc` | 10 | 23 / 165 | 7.4 | 329 | not read | `asks_before_noop = 12` |
| 4 | A `fd71f9dc` | 10 | 47 / 310 | 7.7 | 229 | 58 | servers' idle cores kept spinning, which did harm |
| 4 | A `b2054abd` | 10 | 51 / 239 | 8.0 | 194 | 500 | the same |
| 4 | B `422eb66c` | 15 | 24 / 182 | 5.4 | 157 | 8 | |
| 4 | B `bb9c1a62` | 15 | 21 / 279 | 5.5 | 57 | 644 | |
| 6 | A `b2054abd` | 15 | 28 / 927 | 7.0 | 376 | 752 | the generator was 684 ms late at p99 |
| 6 | B `23ef3115` | 15 | 13 / 62 | 5.2 | 47 | 20 | |
| none, at 25,000 a second | B `23ef3115` | 10 | 6.0 / 15 | 3.8 | 125 | 9 | 100,000 preloaded leases |

With four proxies on set B, the network was the limit again. A proxy's tunnel was 81 to 86% busy and dropped up to 2,100 datagrams a second, while its main thread was about 65% busy.
Two more runs never started: one ran out of ports, and one lacked its program.

## Faults

**A zone's loss** is `region-zone` for 40 s: two replicas, the stamping sequencer and two proxies are cut off in silence for 15 s, and a third of the tasks and jobs die and return.
**A power cut** drops the unsynced writes of all five replicas under `region`, and removes their boot markers. They restart about 3 s later, and beliefs lapse meanwhile, as they must.

| fault | a second | set, commit | stall | calls incomplete | stolen | no-ops | violations | leases lost |
|---|---|---|---|---|---|---|---|---|
| a zone, with the leader | 350,000 | A `fd71f9dc` | 126 ms | 0.65% | 224 | 39 | 0 | 0 |
| a zone, without the leader | 500,000 | B `bb9c1a62` | 65 ms | 1.6% | 187 | 479 | **26 `late_expiry`** | 0 |
| power | 350,000 | A `fd71f9dc` | 6.8 s | 10% | 233 | 460 | 0 | **1** |
| power | 350,000 | B `422eb66c` | 8.8 s | 18% | 215 | 43 | 0 | **1** |
| power | 350,000 | B `23ef3115` | 7.0 s | 14% | 163 | 1,603 | **1 `late_expiry`** | 0 |
| power | 350,000 | B `bb9c1a62` | 7.0 s | 13% | 68 | 31 | 0 | **1** |
| power | 500,000 | B `bb9c1a62` | 8.4 s | 23% | 199 | 67 | 0 | **1** |

No belief lapsed when a zone was lost. Its return was worse than its loss: p99 was over a second for 12 s at 350,000, with a needless failover, and until the run ended 20 s later at 500,000.
After the power cut at `bb9c1a62` and 350,000, calls were normal 6 s after the service returned. The others took 25 s or more.

**The upgrade** ran `narrow-peak` at 150,000 a second on six proxies, with the clients of `2b3d9dc` throughout. Each machine was restarted in turn, followed by `wait-healthy`.
That took 42 s, and `upgrade finalize` just over one more. Both runs completed every call, with no violation, lost lease or lapse.

| to | measured s | longest stall | p50 / p99 ms | |
|---|---|---|---|---|
| A `fd71f9dc` | 45 | 3 ms | 22 / 359 | The load ended before `finalize`, so we repeated it for longer. |
| B `422eb66c` | 70 | 10 ms | 12 / 89 | Calls were slower from about `finalize` on. Hosts also took up to 2.8 cores of a machine from then on, so we cannot tell which was the cause. |

## What the runs found

### Needless no-ops

The leader filled 10 to 30% of its gaps with no-ops, where one machine has none. It saw about four times as many gaps as 1% loss explains,
probably because a peer's message overtakes a stamp. Such a stamp arrives just after it is asked for, and passed for a very quick repair.
So the leader gave up on real losses before any answer could come.

- `fd71f9dc` timed only real repairs. That cut no-ops from 500 to 58 in back-to-back runs, and the sequencer's traffic from 726 to 657 Mbit/s. `422eb66c` has it too.
  But it raised the simulated p99 of `Resending.ALoneClientMeetsTheTarget…` from 9.83 to 10.02 ms, over the limit of 10. We reverted it in `23ef3115`.
- **`bb9c1a62` is kept.** Retries stay as early as they were, and only the no-op waits for measured repairs. That p99 is 9.84 ms.
  After a power cut there were 31 no-ops in place of 1,603. Two runs with full tunnels still had hundreds.

### Leases that last too long: open

Three runs had `late_expiry`. The examples that we read were 1 to 7 s late. A lost batch can stop lease time, and these runs had 479 to 4,345 no-ops.
That is our guess at the cause. We did not trace it, and one run with 1,503 no-ops had no late expiry.

### Leases that are lost after an outage: one cause is open

The loss at `422eb66c` was [a renewal behind one that failed](bugs/a-renewal-behind-a-failed-one.md), which `23ef3115` mends. Both losses at `bb9c1a62` have another cause.
Each lease was renewed by hand, on a shared socket, with 0.7 to 1.1 s left as the outage began. That renewal timed out, and became a `Resolve`.
The `Resolve` was answered 1.4 s after the service returned, and the next renewal left within 10 ms, but the lease was gone.
So lease time ran while urgent calls were that late. In the run at 350,000, one proxy's socket dropped 25,000 datagrams in the second in which the service returned.

Two things are worth trying, in the simulator first. A renewal that has timed out could go on beside its `Resolve`. And lease time could stay slow after an outage until the frontends' urgent backlog has drained.
