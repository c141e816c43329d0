# On separate machines

**The aim of 250,000 operations a second was missed.** The group held 50,000, at about the floor's
latency, and 75,000 only for seconds. The floor itself failed between 100,000 and 200,000. Beyond its
limit the group does not degrade but collapses, and that is ours to fix.

Eleven virtual machines at MTU 1500, about 1 ms apart: five replicas with 4 cores, and two sequencer
hosts and four load machines with 8. **All traffic goes through tunnels that use the machines' own
cores**, and one thread of the tunnel was at 99% on the sequencer's machine whenever anything was
overloaded. The machines are uneven, and so are the days: the floor once held 200,000 on such a set,
but on another that we had first, 4 ms apart, it failed at 75,000. An MTU of 60,000, on a third, did
not help.

The load is `peak.toml` with its 30,400 clients and a smaller rate. Each row is one run, of 5 s with no
preload unless it says otherwise, at 905810d or aa16273. Histories were merged and checked with a clock
uncertainty of 50 ms. The floor's range is over the load machines.

## Steady load

| a second | | p50 ms | p99 ms | datagrams an operation |
|---|---|---|---|---|
| 50,000 | floor | 2.9 to 3.1 | 4.5 to 5.4 | |
| | **Tidelock** | 3.6 | **5.5** | 1.01 |
| | with 1% loss | 3.2 | **8.7** | 1.03 |
| | three sites 5 ms apart: floor, clients at the sequencer's site | 6.6 to 6.8 | 7.9 to 8.5 | |
| | Tidelock there, with 1% loss and a million leases, for each 100 ms | about 7.6 | 18 to 21 | |
| | Tidelock, clients at another site, no loss | 11.5 | 13.1 | 1.01 |
| 75,000 | floor, 150 us linger | 3.5 | 35 to 39 | |
| | floor, 500 us linger (two runs) | 4.4 to 4.6 | 6.6 to 15 | |
| | Tidelock | 3.6 | 5.7 | 1.02 |
| | a million leases, 15 s, at 84edf81: collapsed in the sixth second, **19 live leases lost** | 1,285 | 13,370 | 9.2 |
| | with 1% loss: collapsed | 10 | 3,477 | 5.0 |
| 100,000 | floor (two runs) | 3.2 to 4.2 | 16 to 250 | |
| | Tidelock: 74% completed | 855 | 9,794 | 11.5 |
| 150,000 | Tidelock: 26% completed | 13,146 | 16,370 | 17.1 |
| 200,000 | floor: half completed | | over 900 | |

## Settings, at 75,000

| `[tuning]` | p50 ms | p99 ms |
|---|---|---|
| defaults: two doors on 8 cores, 120 us | 3.6 | 5.7 |
| `doors = 1` (with 1.39 datagrams an operation) | 4.5 | 7.5 |
| `doors = 4`, twice | collapsed | |
| `linger = "500us"` | 3.7 | 6.0 |
| `linger = "1ms"` | 3.6 | 14 |

The first row ran on the other sequencer host, which was the faster, and the defaults collapsed at this
rate too. So this shows only that nothing beat them, and they stay. They count cores and not network
queues: on a larger machine with one queue, set `doors = 2`.

## Losing machines, at 50,000

| what was lost | slowest operation | afterwards |
|---|---|---|
| the sequencer's machine, cut off | 214 ms | p99 of 30 to 50 ms for 3 s |
| the leader's machine, cut off | 15 ms; the cut seems to have reached its peers before the sequencer | normal |
| a site with the sequencer, the leader and a follower, cut off, no added delay | 114 ms | p99 of 25 to 40 ms for 3 s |
| a site with the sequencer and two followers, 5 ms away; 1% loss, a million leases | about 180 ms | p99 of 60 to 90 ms for 3 s, then 27 |
| the leader, frozen; 1% loss, a million leases | 248 ms | normal within 0.7 s |
| later in that run, the sequencer's machine, frozen | | p99 of 23 to 65 ms for 3 s |
| the same two faults, an earlier run | 14 s | **collapsed, 11 live leases lost** |

In the last, a quarter of the operations were already stuck 0.4 s before the leader froze, as if one
load machine's tunnel had paused. The 3 s are each client finding out, on its own next call, that its
sequencer is silent: at this rate a runner calls only 1.5 times a second.

No run had a violation, but for one in which our script ran `init` again under clients that were still
retrying. Tokens began again from 1 at that moment, and the checker said so 78,406 times.

## The collapse (open)

A waiting client asks every sequencer every 90 ms, so 30,000 of them send 330,000 datagrams a second
to a machine that can take a third of that. The queue is in front of our sockets and seconds deep, where
admission control cannot reach it. After a burst of 184,000 a second for 1 s, on top of 50,000:

| client | datagrams an operation | 6 s later |
|---|---|---|
| as it was (two runs) | 6.2, 10.2 | still collapsed |
| a draft of 2e6744f, which pauses between sends | 6.4 | p99 still over 500 ms |
| backing off to 320 ms | 5.8 | still collapsed |
| backing off to 2 s | 2.3 | drained after 3.5 s |
| slowing down at each duplicate answer | 4.9 | still collapsed, but on the third set, which was in trouble before the burst |

None was kept. With 2 s, a lone renewal could sleep through the service's return and lose its lease.
Until a client can tell a queue from an outage, **the sequencer's machine must be able to take 11
datagrams a second from every client, and answer them, however light the usual load is.**

## What limits one group, and what would change it

Every operation costs the sequencer's machine a datagram in and one out, and five copies of its bytes.
Here that filled one network queue while the machine was 60% idle and the replicas 70%. The rest is
reasoning, not measurement.

- **Multicast** removes four of the five copies, but none of the clients' datagrams. Clients that share
  a socket do reduce those.
- **A real switch** would stamp and copy at line rate, but cannot hold keys or gather votes. Each
  replica would then open every request and answer every client, which the floor did at 400,000 a
  second on such machines, and not at 250,000 on one. Latency would lose a hop. The limit would move
  to the replicas' network queues and then the leader's one thread. The switch would also need a clock.
- **Several groups**, split by name, multiply all of these limits. They give up the one order of tokens,
  and `acquire_all`, `list` and `watch` across groups. A client that uses them all probes them all.
