# On separate machines

**The aim, 250,000 operations a second with two sequencer machines, was missed.** Two held 100,000, at
a p99 below the floor's; before, they held 50,000. Four held 150,000 in most runs. They carried 250,000
at a p99 of 14 to 30 ms for up to 6 s at a time, but never through a whole run. The floor, which has one
sequencer machine, fails at 100,000 to 125,000.

A full network no longer stays full. But above about half of its capacity, one hiccup of 30 to 100 ms
can still start **an episode of 2 to over 10 s in which calls take seconds**, and three runs lost live
leases that way. That is open.

Virtual machines at MTU 1500, 1 to 2 ms apart: five replicas with 4 cores, and two or four sequencer
machines and four load machines with 8. **All traffic goes through tunnels that use the machines' own
cores.** We had four sets in one afternoon. They differ, and on the third up to 28% of a machine's time
was stolen. The load is `peak.toml` with its 30,400 clients at another rate, with no preload unless it
says so. Each figure is one run. Histories were merged and checked with a clock uncertainty of 50 ms.

## What the queue charges for

One thread of the tunnel carries all of a machine's datagrams. With bare sockets, on the first set:

| one machine | most a second |
|---|---|
| receives 100 bytes | 311,000; 332,000 if the reader naps and need not be woken |
| sends 100 bytes | 350,000; 580,000 in trains |
| sends 1,400 bytes | 170,000 to 200,000 arrive, in trains or not |
| echoes 100 bytes | 157,000 to 226,000, once 200,000 at a p99 of 32 ms |

So it charges about 3 us for a datagram, twice that for a full one, and less in a burst. We had guessed
that waking the doors was costly; it is at most 7%. What it cannot send it drops, and what it cannot
receive waits for seconds. **One such machine cannot take 250,000 calls and answer them**, whatever the
protocol does. At the sequencer's machine, for each operation:

| | datagrams in, out | bytes in, out |
|---|---|---|
| floor, 500 us linger, 100,000 a second | 1.44, 1.45 | 274, 726 |
| one machine, 500 us linger, 75,000 | 1.24, 1.27 | 149, 384 |
| one machine, 1 ms linger, 75,000 | 1.12, 1.21 | 132, 407 |
| two, 100,000: the one that stamps | 0.61, 0.67 | 113, 321 |
| its deputy | 0.64, 0.64 | 76, 122 |
| four, 250,000: the one that stamps | 0.32, 0.43 | 93, 293 |
| each deputy | 0.30, 0.30 | 36, 58 |

Of the 2.33 in the third row, 2 are the client's call (110 bytes) and answer (160). The five copies of
the stamps are 0.2; votes, results and heartbeats are 0.1. Syncs pass between the replicas.

## The options

| option | result | |
|---|---|---|
| A linger of 120 us, as on one machine | Collapsed at 50,000 on the first set, where 1 ms held 75,000 at a p99 of 6.2 ms. | |
| A linger that follows the distance: half of what the quickest save takes beyond 500 us, from 120 us to 1 ms | Used in the runs below. Where a save can take under 740 us, as on one machine, it is 120 us. We did not measure that again. | kept |
| A linger of 1 or 2 ms, with deputies | No better at 200,000. | |
| One door, not two | p99 of 17.5 ms against 6.2 at 75,000, but with half the linger. Four collapsed on an earlier day. The rule stays. | |
| Stamps passed on by replicas, smaller encodings, fewer votes | Not built. All the servers' datagrams are a seventh of the load, and a relay adds a hop. | |
| [Direct replies](direct-replies.md) (`bedb57d`) | Collapsed at 75,000, with the old retries, where relaying held. The load machines' tunnels filled. The floor's direct route held 150,000 (p99 of 26 to 279 ms), and failed at 250,000. | |
| **Deputies**: the standbys talk to a share of the clients | At 100,000, a p99 of 8.6 ms against 1,743 without. | kept |
| Appointing them at 20,000 calls a second, not 60,000, and moving clients four times as fast | A jump from nothing to 250,000 still takes about 5 s to settle, and often costs a needless failover. A jump to 100,000 had been overloaded, and no longer was, but on other machines. | kept |
| A deputy holds retries back until a later call overtakes them, and tells the client to stay (`5c22cd7`) | Rode out five of six pauses of 30 ms, against two of three, and halved the sequencer's bytes in an episode. But episodes were no shorter, and p99 after a failover was 2.9 s against 1.7. | dropped |
| Refusing a deputy's clients more firmly (`ea17cdf`) | No better. | dropped |
| No retry before 40 ms | Still an episode at 250,000. | dropped |

The last three were tried on the third set, whose noise may have hidden a gain. Deputies cost a round
trip between sequencers, and a principal's [rate](../docs/security.md) applies at each of them.

## Steady load

The fourth set, at 70dbfc0 or 628a096, alternating with the floor. Runs are 8 to 20 s. The floor's range
is over the load machines. Every operation completed unless it says otherwise.

| a second | sequencer machines | p50 ms | p99 ms | |
|---|---|---|---|---|
| 75,000 | floor | 5.2 to 5.5 | 8.6 to 9.1 | |
| 100,000 | floor, twice | 10 to 11 | 42 to 115; 26 to 30 | |
| | **2**, twice | 5.6; 7.5 | **11; 19** | 1.05 datagrams an operation |
| | 2, 1% loss, a million leases | 6.4 | 490 | about 22 for 7 s, then an episode |
| 120,000 | 2 | 6.3 | 1,568 | mostly 9 to 12 for 7 s, then an episode |
| 125,000 | floor | about 100 | 290 to 388 | 80% to 85% completed |
| 150,000 | 2 | 9.1 | 3,711 | 11 to 18 for 5 s; 105 not completed, **3 live leases lost** |
| | **4**, twice | 6.4; 7.1 | **12**; 493 | the second had one episode of 2 s |
| | 4, 1% loss | 6.1 | **22** | p99.9 of 104 |
| 200,000 | 4 | 16 | 2,182 | 2 not completed |
| 250,000 | 4, three times | 15 to 119 | 1,684 to 4,127 | one had 1,939 not completed |

The best run at 250,000 was on the second set, with a draft: p50 of 6.0 ms, p99 of 28, p99.9 of 189.

**Three sites 5 ms apart**, with two, two and one replicas, sequencers at two or three of them, and the
clients beside the first. Most calls cross once more than the floor's, to reach their deputy.

| a second | sequencer machines | p50 ms | p99 ms |
|---|---|---|---|
| 75,000 | floor | 8.9 to 9.2 | 39 to 86 |
| 100,000 | 2 | 18 | 23 |
| 150,000 | 4 | 15 | 23 |

## Losing machines

Each was cut off in silence. The stall is the longest time in which nothing completed.

| what was lost | a second, machines | stall | afterwards |
|---|---|---|---|
| the leader's machine | 150,000, 4 | up to 61 ms | p99 up to 444 ms, normal in 1.5 s |
| then the sequencer's | | up to 61 ms | p99 up to 2.4 s and a second failover, normal in 5 s |
| the sequencer's machine | 50,000, 2 | 50 ms | p99 up to 559 ms, 82 after 1 s, normal in 3 s |
| the sequencer's machine | 75,000, 2 | 111 ms | too much for the survivor: p99 up to 4.6 s, not normal 7 s later, **8 live leases lost** |
| a site with the sequencer and two followers | 100,000, 4 | 68 ms | p99 up to 269 ms, normal in 1.5 s |
| a site with a deputy and two followers | 150,000, 4 | 1 ms | p99 up to 121 ms, normal in 1.5 s |

No site that we cut had the leader in it.

## Bursts

The runners' rate was multiplied for 2 s. Before the [new retries](overload.md), a burst of 1 s left the
group collapsed for as long as we watched.

| usual rate, machines | factor | p99 | normal after the burst | not completed | live leases lost |
|---|---|---|---|---|---|
| 50,000, 1 | 5 | 2.8 s | 3 s | 0 | 0 |
| 75,000, 2 | 6 | 4.8 s | 5 s | 1,631 | 0 |
| 100,000, 2, overloaded already by the warm-up | 5 | 3.7 s | 4 s | 123 | **1** |
| 100,000, 2 | 5 | 8.9 s | 7 s | 108,234 | 0 |

**The episodes (open).** In one that we looked at closely, completions fell by a quarter for 200 ms, as
if one load machine had paused; the floor shows such pauses too, but never retries. Calls that are 6 ms
late are sent again, and at about 30 ms they go to every sequencer. That fills the queue before a client
with eight calls a second can learn of it. Then the tunnel drops stamps and answers, clients change
sequencers and send everything again, and the copies double the stamps. Renewals go first at the client
and at the sequencer, but not in that queue, so holders lost their leases. Those were runners' leases, with
TTLs of 10 to 30 s: the count needs a renewal, and the schedulers never renew. **Have enough sequencer machines that each is under half full after one is lost.**

**One violation was reported**, `reentered`, in the last run at 250,000. It was the checker's: the client
had released the lease, and the only witness that it still held it was on another machine, whose clock
the tokens showed to be 7 to 22 ms ahead. That rule alone ignored the clocks' uncertainty (`ec4f8b5`).
The same records then passed.

## What limits one group, and what would change it

First the clients' two datagrams for each call, which deputies divide by up to four. Then the machine
that stamps, which at 250,000 sends 73 MB a second, most of it five copies of each stamp, with its tunnel
at 77%. The leader's thread was then half busy. The rest is reasoning, not measurement.

- **A network card with several queues**, or clients that share sockets, remove the first limit.
- **Multicast** removes four of the five copies, but none of the clients' datagrams.
- **A real switch** would stamp and copy at line rate, but cannot hold keys or gather votes. Each
  replica would then open every request and answer every client, and each client would receive five
  datagrams for one. Latency would lose a hop. The limit would move to the replicas' network queues and
  then the leader's one thread. The switch would also need a clock.
- **Several groups**, split by name, multiply all of these limits. They give up the one order of tokens,
  and `acquire_all`, `list` and `watch` across groups. A client that uses them all probes them all.
