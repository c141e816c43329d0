# Separate machines at cluster version 4

**The aim of 750,000 a second was missed, and the sequencer's link is still the limit.** `region-churn` had a p99 within five times the bare round trips only at 97,000 a second, on very noisy hosts.
Every call completed at 451,000, and in one of two runs at about 500,000, where the sequencer's tunnel was full. `region` now needs 45% fewer bytes there, and carried 502,000 with that tunnel 59% busy.

**None of the 19 runs had a violation or lost a live lease,** though they include three lost zones and four power cuts. Leases still pass on late while the link is full: up to 7,688 in a run were overdue, which the bench now counts apart.

## The question

On [the last runs on separate machines](a-million-on-separate-machines.md), the sequencer's link was full at 500,000 requests a second, and 350,000 had a p99 of 103 ms.
Since then [compact slots](cluster-version-4.md) have cut its bytes by 30 to 40%, and [the frontends' credit](one-credit-window.md) bounds what is in flight.
One machine cannot show what that gains: loopback has no link to fill, and [its 32 cores are full](where-the-time-goes.md) at the rate in question.

With three zones 1 to 2 ms apart, an MTU of 1450 and 1% loss:

1. What is the highest rate of `region-churn` whose p99 is within five times the bare round trips? The aim is 750,000 a second.
2. What is the highest rate at which every call completes, and which stage is then full? How does `region` compare with the old figures?
3. At the first rate, is every answer right, and does every live lease survive, when a zone is lost and returns, and when all replicas lose power?
   The last such runs lost a live lease, and passed 26 on late.
4. If the sequencer's link is still the limit, what would three copies with forwarding gain?

## Method

All runs are of `9f0c80d8`, with default settings, a fresh cluster and its quotas lifted. [`bench-merge`](../docs/internals/bench.md#an-existing-cluster-and-several-load-machines) drove and checked them.
Five replicas, two sequencers, three to six proxies and four or seven load machines each had a virtual machine of 4 to 8 cores. The MTU was 1450, and every machine lost 1% of what it sent, also during setup.
All of a machine's traffic goes through a tunnel, which is one thread on its own cores. **The zones had no added delay,** since the median round trip of a hop was already 1.6 to 3.7 ms. The runs took 109 core-hours.

- **Bare** is the sum of a call's three round trips (client to proxy, proxy to sequencer, sequencer to replica), as medians of UDP echoes just before the run. It leaves out the sync.
- **Stolen** is what machines lost to their hosts in the measured time, in percent of a core: the worst machine, and the median one.
- The sequencer's traffic is from its interface's counters, with IP headers. It leaves out what that interface's queue **dropped**.

**The hosts were noisier than last time, and we chose among them.** On idle machines, one echo in a hundred took up to 35 ms, which is already five times bare.
After run 1 we added eight machines and kept the calmest 20. After run 5 we added twelve and kept the calmest 17. That helped less than we had hoped, since most machines were calm only for minutes.
Processors can differ by a factor of two. Each row is one run, so the latencies are upper bounds that say as much of the hosts as of Tidelock. The bytes hardly varied.

## Steady load

`region-churn` is measured for 30 s, and `region` for 60. Every call completed and no belief lapsed, unless the row says otherwise. These and the faults below are all the runs.

| run | a second | proxies | p50 / p99 ms | bare ms | stolen | sequencer: Mbit/s in, out | its tunnel, % busy | |
|---|---|---|---|---|---|---|---|---|
| 13 | 97,000 | 4 | 10 / **32** | 6.7 | 133, 23 | 105, 313 | 51 | 4.8 times bare |
| 16 | 181,000 | 4 | 11 / 41 | 6.5 | 126, 36 | 179, 550 | 55 | 6.3 times |
| 12 | 247,000 | 4 | 13 / 41 | 7.2 | 185, 39 | 227, 747 | 58 | 5.7 times |
| 4 | 252,000 | 6 | 27 / 433 | 6.8 | 297, 83 | 249, 725 | 58 | two changes of leader |
| 6 | 352,000 | 4 | 18 / 152 | 6.2 | 327, 23 | 338, 994 | 69 | |
| 1 | 362,000 | 6 | 32 / 1,248 | 8.1 | 453, 44 | 302, 1,048 | 67 | the sequencer's machine lost 1.6 cores, and dropped 2,700 datagrams a second |
| 2 | 362,000 | 6 | 18 / 74 | 8.9 | 341, 77 | 338, 1,011 | 68 | |
| 7 | 451,000 | 4 | 17 / 96 | 8.3 | 231, 30 | 430, 1,251 | 76 | |
| 3 | 502,000 | 6 | 70 / 4,346 | 8.7 | 260, 64 | 470, 1,408 | 83 | **0.4% incomplete;** 1 lease overdue; a change of leader, and two of sequencer |
| 10 | 509,000 | 4 | 22 / 250 | 7.3 | 224, 35 | 443, 1,412 | 81 | 2,300 dropped a second |
| 11 | 750,000 planned | 4 | 616 / 34,566 | 7.4 | 279, 26 | 415, 1,375 | 78 | **17% incomplete; 7,688 leases overdue;** a change of sequencer |
| 15 | 701,000, **three replicas** | 4 | 31 / 784 | 7.1 | 209, 45 | 621, 1,282 | 81 | |
| 5 | 502,000 of **`region`** | 6 | 26 / 307 | 6.0 | 344, 102 | 242, 834 | 59 | two changes of leader, and one of sequencer |

The sequencer's figures of runs 3 and 11 are from before its change. Run 11 offered only 665,000 a second, since a claim that fails is never renewed or released, and completed 553,000.
In runs 4 and 5, the machines of the deposed leaders were losing 1 to 3 cores to their hosts.

## What is full

**The sequencer's tunnel passes about 1.4 Gbit/s, or 147,000 datagrams a second, just as it did last time.** In run 10 it was 81% busy, and the queue before it overflowed. Nothing else was near its limit:

| run 10, 509,000 a second | percent of a core |
|---|---|
| the sequencer's tunnel; its loop; its sender | 81; 61; 23 |
| a replica's execution; its loop; its tunnel | 44 to 59; 33 to 46; 26 to 38 |
| a proxy's loop; its tunnel | 38 to 50; 30 to 45 |
| a load worker | at most 44 |

| bytes for an operation, at the sequencer | in | out | of which each replica's copy | the rate that fills 1.41 Gbit/s |
|---|---|---|---|---|
| `region`, last time | 135 | 350 | | 500,000, measured |
| `region`, run 5 | 60 | 207 | 37 | 850,000, calculated |
| `region-churn`, run 10 | 109 | 347 | 59 | 510,000, measured |
| the same with three replicas, run 15 | 111 | 229 | 59 | 770,000, calculated |

**So compact slots did lift the limit, by about 70% for `region`, but the heavier mix uses all of that up.** At 500,000 a second of `region`, p99 had been 1.2 to 6.7 s, and one run in three had completed.
We did not run `region` at 850,000, nor again at 350,000 without a fault.

**Credit does not keep the sequencer within its link.** In run 11 its queue dropped 63,000 datagrams a second, beside 138,000 that passed. The leader saw 9,000 gaps a second, where run 7 had 400.
The group still served 553,000 a second and lost no lease, but it took the sequencer for failed (`no_answers`), which is a [known issue](bugs/failovers-in-overload.md). The same happened in runs 3, 8 and 17.

The sequencer also asked again for the results of 11 to 75% of the slots in the steady runs, where 1% loss explains a few percent. It asks once the leader's results pause for 0.6 ms, which these hosts often cause.
We did not trace that. It cannot be the limit, since all that the leader sent, to anyone, was 38 bytes for an operation in run 10.

## Three copies with forwarding: not built

The sequencer would send each stamp to three replicas, and two of those would pass it on. Run 15 has the same traffic at the sequencer, and none of the forwarding, so it bounds the gain:
**a third fewer bytes out, and 701,000 a second where five copies carried 509,000.** The tunnel was 81% busy in both, since it also has more to receive. So the gain is about 40%, and at most 50%.

That would not reach 750,000 within five times bare, since p99 was 784 ms at 701,000. It would also add a hop for two replicas, and a lost copy would cost two replicas their stamp.
The choice of the three would have to follow failures, lost zones and laggards. That is a new design, with new messages and new faults to simulate, so it is not in 0.5.0.
A link of 10 Gbit/s, or `multicast`, removes this limit without it, by calculation.

## Faults

**A zone's loss** is `region-churn-zone`: the leader, a follower, the stamping sequencer and two of six proxies are cut off in silence for 15 s, and a third of the tasks and standbys die and return.
**A power cut** kills all five replicas at once, drops their unsynced writes and removes their boot markers. They restart 4 to 6 s later, and beliefs lapse meanwhile, as they must.
Each run lasts 45 s. Run 19 has both faults, in 70 s, at the rate that met the target. The others are at the rates of the last runs that failed.

| run | fault | workload, a second | stolen | stall | calls incomplete | violations | leases lost | leases overdue |
|---|---|---|---|---|---|---|---|---|
| 19 | a zone, and then power | `region-churn`, 97,000 | 148, 52 | 7.3 s | 2.5% | 0 | 0 | 0 |
| 9 | a zone | `region-churn`, 352,000 | 238, 44 | 134 ms | 0.06% | 0 | 0 | 0 |
| 18 | a zone | `region-churn`, 509,000 | 269, 32 | 68 ms | 0.25% | 0 | 0 | 0 |
| 8 | power, for 6 s | `region-churn`, 352,000 | 198, 38 | 9.6 s | 9.2% | 0 | 0 | 0 |
| 17 | power, for 4 s | `region-churn`, 509,000 | 72, 38 | 10.1 s | 13% | 0 | 0 | **107** |
| 14 | power, for 5 s | `region`, 350,000, three proxies | 150, 54 | 10.3 s | 22% | 0 | 0 | **3** |

- **No live lease was lost,** where four of five power cuts had lost one. Run 14 has the workload and the rate of three of those. One such run does not show that the loss cannot recur.
- **The late leases have not all gone; they have another name.** A lease that is kept over 1 s past its deadline while most renewals are slow is now [overdue](../docs/leases.md#overdue-leases), and no longer a `late_expiry`.
  The zone's loss at 500,000, which had 26 late, now had none of either kind, though with another mix. In runs 3, 11 and 17 a waiter got a dead holder's lease 2.0 to 2.4 s late at p99. The [known issue](../docs/known-issues.md#a-dead-holders-lease-passes-on-late) stands.
- **No belief lapsed in runs 9 and 18.** After the zone's return, the median window's p99 in each 2.5 s was at most 115 ms in run 9, and 324 ms in run 18. Last time p99 stayed over a second for 12 s and more.
  Most incomplete calls have no known outcome, as those of killed clients do. Run 18 was probably behind already when the zone went, since some calls that were due 5 s earlier never completed.
- **After a power cut, the replicas took 3 to 7 s from their start to the first answer.** The median window's p99 was under 200 ms again for calls that fell due at most 13 s after that.
  Run 14 had a relapse in its last 5 s, with a p99 of 6 s. Its three proxies dropped about 4,000 datagrams a second each after the cut, and we did not trace it further.

## Wrong guesses

- We expected 220 bytes for an operation to carry 770,000 a second. That was `region`'s mix, and `region-churn` needs 1.7 times as many.
- We expected a short test of each machine to find calm hosts. Machines that lost nothing in 30 s lost up to three cores a few minutes later.
