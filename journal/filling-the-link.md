# The sequencer's link

## The question for separate machines

Loopback has no link to fill, so one machine cannot answer these. With each server on a machine of its own:

1. What does the bare link carry, by the size of datagrams and of trains, and what does the sequencer send over it for each operation of `region-churn`?
2. What completes a second with 9f0c80d8, with fuller datagrams and a paced sequencer, and with three copies too? Which stage is then full?
3. At the highest rate that holds, is every answer right through the loss of a zone, and of all power?

## Method

Five replicas had virtual machines of 8 cores, two sequencers of 6, six proxies of 4, and six load machines of 6. The MTU was 1450, and each machine lost 1% of what it sent.
All of a machine's traffic passes a tunnel, which is one thread on its own cores behind a queue of 2,000 datagrams. **The hosts were noisy, and one machine's link can be half as fast as another's.** Each row is one run.
`bench-merge` drove and checked the runs. The first set of machines ran `region-churn` for 15 s with a million leases preloaded, and a patch counted the servers' messages by kind. The second ran it at full size.

## The roofline

A small program sent to three machines for a second. These are the thousands of datagrams that arrived in it.

| sender | 100 bytes, in trains | 1,232, one by one | 1,232, in trains of 40 | the same, with a third sent back |
|---|---|---|---|---|
| first set, the first sequencer | 460 | 231 | 296 | 155 to 200 |
| first set, the second | 450 | 159 | 154 | 112 |
| second set, the first | 590 | 333 | 371 | 236 |
| second set, the second | 340 | 189 | 316 | 187 |

So a full datagram costs two or three small ones, trains save a quarter at most, and **what comes in costs more than what goes out.** A round trip took 1.8 to 2.9 ms.
A slot holds 22 to 24 operations. With five copies an operation needs 0.26 datagrams out and 0.09 in, which is the last column's mix. So those first sequencers can carry 600,000 to 900,000 a second.
With three copies it needs 0.17 out and 0.09 in.

## What filled it

We expected small datagrams. They were full already: stamps were padded to 1,260 bytes, and answers averaged 1,160, forwards 1,070 and results 910.
**Up to half of the link was repairs,** and most of those were copies of one another. In one run the sequencer sent 66,000 stamps and 50,000 repairs a second, and for seconds at a time one replica received 90,000 repairs a second.

A replica asks again after 0.3 ms, and learns a longer wait only from the sequencer's answers. Behind a full queue those take 14 ms, and the peers' come first, so it never learns.
Each gap drew six repairs even on a link with room. Once the queue dropped stamps, their repairs kept it full.

## The changes, one by one

The first set was offered about 700,000 a second, and then about a million.

| | completed a second | the link dropped, a second | repairs a second | failovers | leases late or overdue |
|---|---|---|---|---|---|
| 9f0c80d8 | 415,000 | 18,000 | | 1 | 1,626 |
| 19f182bb, before this work | 392,000 | 49,000 | 35,000 | 1 | 661 |
| no repair is repeated within a round trip, and results are asked for later | 601,000 | 38,000 | 22,000 | 1 | 5,989 |
| and the link's window | 623,000 | 100 | 2,500 | 0 | 0 |
| and [three copies](relayed-stamps.md) | **896,000** | 100 | 4,000 | 0 | 0 |
| or two | 962,000 | 100 | 4,700 | 0 | 0 |

- **`Repairs`** is at the sequencer, so it also restrains replicas of 0.5.0. The first repair leaves at once, and a replica's later requests still reach its peers. A lost repair is repeated after one commit's time, and 20 ms at most.
- **Results** were asked for again after a pause of 0.6 ms, which is less than the time between two rounds. With the pause at one commit's time, 166,000 such slots in a run became 16,000.
- **`LinkWindow`** gains little throughput. It ends the drops, and with them the failovers and the late leases. The frontends needed no new signal: their credit follows their rate of answers, and the sequencer's queue is not in the hold time.
  It costs nothing until the repairs show a loss of about 5%, so a lone call and `peak-loss` never meet it. Its probes were 2% of the datagrams.

The same window mends the simulator's `burst-3`, whose link is short of datagrams and not of bytes. Fewer stamps are fuller ones.

| `burst-3`, seeds 1 to 8 | handovers over 100 ms late | the latest, s | p99 before and after the burst, ms |
|---|---|---|---|
| before | 8 | 0.62 | 13.5 |
| the window | 3 | 0.15 | 13.7 |
| and answers linger while it fills (kept) | 0 | 0.08 | 13.7 |
| or they always linger | 1 | 0.18 | 17 |
| or they linger, and the linger doubles, for 10 s after a drop | 0 | 0.08 | 27 |
| or the linger grows with the age of the oldest uncommitted stamp | 3 | 0.62 | 13.7 |

As committed, the latest handover of seeds 1 to 16 is 0.03 s late.

## What was not kept

- **Fuller datagrams.** The leader held results for 0.5 ms, answers always lingered, and a round left its last partial batch behind. The run had 675,000 a second, but on calmer hosts: the datagrams for an operation did not fall (0.26 against 0.25).
- **A fixed pace of 19,000 slots a second.** It nearly ended the drops, but repairs still took 30% of the link, and 274,000 a second became 318,000 on the slower sequencer.
- **A fixed bound of 300 uncommitted slots** did as well as the window: 618,000, with no drop. But it suits only that link and those disks, and one slow sync stops the stamps.
- **Loss alone, or delay alone, as the signal** was only reasoned about. Loss would let random loss or one sick follower slow the group. Delay would throttle a machine that is short of cores, as [the first credit did](one-credit-window.md#the-wrong-guesses).
- **A probe every millisecond.** On the simulator's smallest links the probes outnumbered the stamps, and 8 of 30 fleets stayed slow after a flood. With one for each 16 stamps or more, none did.

## Wrong guesses

- That the gain lay in trains and fuller datagrams. The earlier count of 0.4 datagrams for an operation had the repairs in it.
- That a linger which grows with the queue would mend `burst-3`, as [an earlier trial](one-credit-window.md#two-old-misses-in-the-simulator) suggested. Beside the window it made handovers later.
- That Tidelock used half of its link. The bare figure was one way, and from a faster machine.

## At full size

The second set ran the whole workload at its full rate, with this round's other changes too. **The target of a million a second was missed.** "Stolen" is the cores that each replica lost to its host, for those that lost over one.
These are all its runs at that rate, in order. We replaced three replicas' machines before the last. No run lost a live lease or gave a wrong answer, apart from the late leases.

| commit | completed a second | of those offered | longest stall | sequencers replaced | leases late or overdue | beliefs lapsed | stolen |
|---|---|---|---|---|---|---|---|
| 5205a463 | 404,000 | 55% | **5.9 s** | 5 | 4,517 | **32,343** | 2.4, 1.9, 1.7 |
| 9f0c80d8 | 560,000 | 70% | 123 ms | 3 | 11,079 | 0 | 3.1, 1.0 |
| 5205a463, with five copies | 532,000 | 69% | 48 ms | 0 | 0 | 0 | 2.6, 2.6, 1.1; the sequencer 1.2 |
| 5205a463, whose fetcher ignores queues under 20 ms | 889,000 | 94% | 27 ms | 0 | 0 | 0 | 2.2, 1.2 |
| f4fb08f1 | 654,000 | 79% | 265 ms | 4 | 0 | 0 | 3.6, 2.8, 1.6 |
| 9f0c80d8 | 488,000 | 65% | 271 ms | 5 | 5,811 | 0 | 3.6, 1.9 |
| f4fb08f1 | **814,000** | 89% | 15 ms | 0 | 0 | 0 | 2.4 |

- **The first run found a fault in [the new fetcher](one-fetcher.md),** which f4fb08f1 mends. Followers that had fallen behind took 2.5 to 13 s to enter a view, and afterwards 0.3 s at most. Five shorter runs paused or starved one follower. One of them, at 700,000 a second, showed it again, with a stall of 1.1 s; at 410,000 it did not show.
- **A starved majority still costs a healthy sequencer its session** (`no_answers`). That happened in both runs in which three replicas were starved and stamps were relayed, and not in the one with five copies. We did not trace it.
- Most runs also replaced a leader as silent, often during the setup.

### Where the time goes

This is the last run. Threads are in percent of a core: computing, in the kernel (mostly sending), and waiting for a core. They slept for the rest.

| | the least, and how counted | measured | where the time went | why the last were last |
|---|---|---|---|---|
| the ceiling | 1,380,000 a second: the bare link passed 236,000 datagrams out while a third came back, and an operation needs 0.17. With half coming back, as here, it is less | 814,000 | **The sequencer's tunnel: 21, 64, 3,** with 170 MB/s out and 73 in. Its loop: 65, 14, 6. Followers' execution: 77 to 86, 3, 1. Their loops: 35, 14, 1. A proxy: 30, 15, 9. Disks: 19 to 38% busy. | The excess waited at the clients and frontends until it timed out. The link dropped 300 datagrams a second. |
| a call at 702,000 a second, in a run of 15 s | 9 ms: three round trips and a sync | p50 37 ms, p99 251 ms; p99 93 ms in the median 100 ms | The tunnel: 21, 58, 3. The sequencer's loop: 60, 14, 5. Execution: 45 to 77. | The leader lost 1.3 cores to its host, and a follower 3.8. |

**Three stages now stand in the way together:** the tunnel at 85 to 92%, the sequencer's loop at about 80%, and the followers' execution at about 80%. Two copies moved the limit by only 7%.

### Faults

They ran at f4fb08f1 and 700,000 a second, which had completed every call in that short run. **By then it no longer held:** the sequencers' machines lost 0.8 to 2.4 cores, and each run had a backlog before its fault.
So these show what is safe in an overload, and not how soon the service is normal. None had a violation or lost a live lease.

| fault | longest stall | completed | beliefs lapsed | leases overdue | afterwards |
|---|---|---|---|---|---|
| a zone is cut off for 15 s, with the leader, a follower, the sequencer and two proxies | 130 ms | 78% | 0 | 0 | The standby's machine was starved, and served 180,000 to 530,000 a second until it was replaced as silent. |
| the same, with the standby in place of the sequencer | 48 ms | 96% | 0 | 0 | The rate was back in the next second. |
| all replicas lose power for 4 s | 10.0 s | 83% | 197,966 | 345 | The first answers came 6 s after the restart, and 550,000 a second from 7 s. |

We did not record which followers were relays at those moments.

The two sets took 110 core-hours. We did not run twice the ceiling, nor an MTU above 1450.
