# The simulated fleet

At 02c6d6f running holders lost leases on real machines, and no seed showed it: the simulator's replicas took no time, its
holders had one lease each, and its outages lasted 3 s. Now [a fleet](../docs/internals/simulator.md#a-fleet) of any size runs on machines of finite speed.

## The old flow control against the new

These have 1,000 runners, about 2,100 watched leases and seed 1. "Old" is c530fb1, and "new" is 312d0f0 with the change of e797674.
The model was mended in between, as described below. The old code missed a bound in 21 of 36 scenarios, and the new in none of 37.

| scenario | expired, old | new | normal after, old | new | views, old | new |
|---|---|---|---|---|---|---|
| `outage-5s` | 1,193 | 0 | 5.3 s | 1.75 s | 2 | 0 |
| `outage-60s` | 1,710 | 0 | 14.1 s | 3.4 s | 4 | 0 |
| `power-cut` | 1,029 | 0 | 8.5 s | 2.75 s | 6 | 1 |
| `starved-leader` | 0 | 0 | 0 | 0 | 2 | 1 |
| `starved-replicas` | 1,274 | 0 | 1.85 s | 1.1 s | 7 | 0 |
| `burst-3` | 1,000 | 0 | 0.1 s | 0.05 s | 0 | 0 |
| `burst-6` | 968 | 0 | 1.0 s | 0.9 s | 0 | 0 |
| `lasting-overload` | 1,000 | 0 | 5.65 s | 1.0 s | 0 | 0 |
| `back-pressure` | 1,000 | 0 | 2.2 s | 1.15 s | 0 | 0 |
| `16-of-16-proxies-die` | 1,967 | 0 | 3.6 s | 0.85 s | 0 | 0 |
| `proxies-paused-no-fallback` | 2,046 | 0 | 7.9 s | 1.85 s | 2 | 0 |
| `slow-proxy` | 0 | 0 | never | 0.15 s | 0 | 0 |
| `two-deaf-proxies` | 0 | 0 | 0.3 s | 0 | 4 | 0 |
| `lost-site` | 0 | 0 | 0.25 s | 0.5 s | 1 | 1 |

The old code was better across sites, with a calm p50 of 15.9 ms against 18.4. The cause is not known: 18 unanswered slots in place of 8 changed nothing.
A client now waits 40 ms before it leaves a frontend, so a lost frontend also costs more datagrams.

**The simulator does not reproduce three of the old failures:** the leases lost under `starved-leader`, `flood-of-copies` and
`large-datagrams-lost`. The old code lost none in these runs, so only the tests of real processes speak for those fixes.

## The whole fleet

With `--scale 1` there are 28,000 runners, 2,400 other clients and about 40,000 watched leases. The code is the same "new", with seed 1.
No lease expired. The calm p50 is 4.0 ms, and p99 9.6 ms. A run takes minutes.

| scenario | lapsed | normal after | most sent for each call |
|---|---|---|---|
| `lost-leader` | 0 | 0.05 s | 1.05 |
| `lost-sequencer` | 0 | 0.1 s | 1.05 |
| `starved-leader` | 0 | 0 | 1.06 |
| `burst-3` | 0 | **1.1 s, where the bound is 1 s** | 1.05 |
| `outage-5s` | 37,246 | 3.3 s | 1.14 |
| `proxies-paused-no-fallback` | 37,246 | 3.35 s | 1.48 |

So the whole fleet drains a backlog more slowly than a small one. That has not been traced.

## What the fleets found in the new flow control

| symptom | fleets, before and after | cause |
|---|---|---|
| Leases expired after all proxies had paused. | 13 of 40, 0 of 200 | A returning proxy sent its clients to the sequencers, which they could not reach. |
| Overload caused a failover. | 2 of 39, 0 of 60 | After one full batch was lost, full batches that were a few bytes smaller did not count as progress. |
| Proxies that woke deposed a healthy sequencer. | 1 in about 130, 0 of 200 | Two of them heard the standby first. |
| The loss of a sequencer took over 0.5 s. | 5 of 600, 0 of 60 | Its successor routed clients back to the dead frontend. |
| The advice stayed at its maximum for 2 s after an outage. | 2 of 30, 0 of 30 | The estimate had followed latencies of a minute. |
| Clients sent 3 datagrams a call in a long outage. | 22 of 30, 0 of 30 | Each lease made a new urgent call after every sixth of its TTL. |
| Clients sent 1.8 datagrams a call after a power cut. | 3 of 80; five failed seeds then passed | While the window was full, the advice ignored every call. |

## A busy frontend has two states

A frontend cannot see a queue in its machine's network interface, so it replies to every copy. Each call then costs
several datagrams, and the queue grows to 150 to 400 ms before clients send less. In these runs one of two proxies is cut off from the sequencers:

| the other proxy is | not normal within 1 s, with 200 to 400 runners | with 2,000 to 4,000 |
|---|---|---|
| 60% busy | | 0 of 24 |
| 70% | 0 of 150 | 4 of 24 |
| 80% | 17 of 150 | 20 of 36, and beliefs lapsed in 4 |

A shorter `frontend_timeout` only halved the misses, and ending deferrals sooner made the burst worse. So the docs ask for
60%, and `frontend-half-cut-off` is held to that. The other scenarios still draw 80%, which small fleets survive.

## When the proxies die at the peak

On real processes `proxies-killed` lost leases, and no fleet did: their sequencers could always carry every client. 127782e added four scenarios in which
they cannot. These are the drawn fleets in which a running holder's lease expired:

| scenario | while rule 5 counted clients (127782e) | since it counts frontends (0da092f) | why |
|---|---|---|---|
| `proxies-killed-slow-fallback` | 0 of 60 | 0 of 60 | A frontend sees that it is behind with its socket. |
| `…-narrow-fallback` | 30 of 60 | 0 of 60 | Every client had moved and counted as served, but its datagrams waited up to 2 s in a network queue. |
| `…-partial-fallback` | 59 of 60 | 0 of 60 | Lease time ran at full speed once enough of the other clients had moved. |
| `most-proxies-killed` | 1 of 160 | 0 of 60 | One proxy was left, and its network queue grew to 0.7 s. The clients that it went on deferring stayed with it. |

A planted bug that ignores silent proxies loses over 1,000 leases in `…-narrow-fallback`. One that waits 40 s for them fails `16-of-16-proxies-die`.

## Two scenarios broke their own assumptions

**The flood did not fit.** Five seeds of the last million, and 5 of 600 more fleets, were not normal during `flood-of-calls`. The scenario allowed five units of
a machine's budget for each of the flood's datagrams, and a datagram took six or seven. In all ten the busiest machine used 99 to 102% of its budget, and with a
tenth more budget all ten passed. Two changes to the frontend did not help: resuming a host only once its share had drained, and not deferring its new calls.
Now a flood begins at a third of the spare budget, as its first version did, and brief trials lower it until no machine uses over 95%. Of 150 floods, 134 were 1.67 times as large as before, and 9 were smaller. None of 600 fleets failed.

**Some clients were idle.** `16-of-16-proxies-die` assumed that every client calls within a second. A job that holds no lease does not, and its first call then
spends 136 ms at three dead proxies. In seed 74200675744 enough such calls fell into one half second to set its p99. Now every job calls in the first second.

## Why some bounds have exceptions

The bounds are 0.5 s after a fault, 1 s after an overload, and 1.5 datagrams a call. "Worst" is over 50 to 110 drawn fleets, and two of 1,000 runners.

| exception | worst | why it stays |
|---|---|---|
| a move is excused 40 ms and three datagrams | | That is the price of rule 6, and a quiet client pays it only at its next call. |
| a runner may send 11 datagrams a second | 2.8 a call | A search costs the same however seldom the runner calls. |
| three more, if all proxies pause or all servers crash; eight, if proxies die at the peak | 2.1 a call | A client tries the frontends of its route before a sequencer. |
| no bound on received datagrams in `outage-60s` | 2.8 a call | The frontends keep the calls that timed out during the minute, and answer them all at its end. |
| a flooder draws two more datagrams for each round of stamps | 3 for each | Its calls are answered in several rounds, and on 20 connections. |
| 1 s if a frontend is half cut off, and the others are at most 60% busy | 0.45 s | The frontend defers for 300 ms before it leaves service. Busier ones [have two states](#a-busy-frontend-has-two-states), which is a defect. |
| 1 s for a slow proxy, or a lost site | 0.55 s, 0.65 s | The sequencer averages 16 heartbeats; an election crosses the sites several times. |
| 1.5 s if idle proxies die | 0.85 s | An idle runner may notice only after 1 s. |
| 2 s after a lasting overload or back-pressure; 5 s after starved replicas | 1.1, 1.35 and 2.55 s | Seconds of calls have piled up, and the group has only 2.3 times the load to spare. |
| 1.5 s and its length after a brief outage; 5 s after a long one | 3.5 s | The same, and replicas execute their logs again. |
| late handovers under starved replicas, below 1,000 runners | 7.3 s | See the next table. The fleet of 1,000 is held to 1 s. |

## How a small fleet differs

Timeouts, batches and linger cannot shrink with the fleet. Each of these was first taken for a bug.

| what happened | why | what the simulator does |
|---|---|---|
| The sequencer asked again for every result. | One batch took longer to execute than two retries. | `min_retry` grows with that time, and the bound on the calm p99 by as much. |
| A keeper nearly lapsed under `starved-replicas`. | Its urgent share had shrunk, while the log's delay had grown. | Hosts keep a real share. |
| Lease time slows under `starved-replicas`. | The least usable number of unanswered slots, 8, takes over 150 ms. | Under 1,000 runners, handovers may be late there. |
| Quiet runners were not normal 0.5 s after a frontend died. | Some made their first call only then. | A move is excused 40 ms and three datagrams. |

[frontend-testing.md](frontend-testing.md#scaling-a-fleet-down) has three earlier ones.
