# Flow control, rebuilt on six rules

**Problem.** At `02c6d6f` running holders lost leases: 1,156 to 3,093 after an outage of 5 s, 622 to 2,013 behind a leader that was short
of CPU, and 708 to 1,589 in each burst of three times the peak. On one machine p99 was 9 to 14 ms, where `8b8e83c` had 2.0 to 2.6.

Flow control had grown by one mechanism for each bad run, to about 80 numbers and nine latency estimators. The mechanisms fed each other.
Every renewal was urgent, so 84% of a burst was. A frontend's window followed the measured latency, so it learned its own queue. A
frontend that got no answers sent its clients away, and they queued the same calls at every other frontend.

**Decision.** Delete those, and keep [six rules](../docs/internals/frontends.md#the-six-rules) from which a due renewal's wait can be worked out.
What went: the measured window, the client's retry budget, jitter and connection window, the frontend's deferral timers, the operator's tier,
the count of each call's losses, and the `capacity` setting. [flow-control-tests](flow-control-tests.md) has the test of each mechanism that stays,
[simulated-fleet](simulated-fleet.md) the old code against the new, and [targets](targets.md) the results on real processes.

## The rules' rivals

`85b41b8` has these behind environment variables. The runs are on one machine of 32 cores, with one figure for each run. No run lost a lease.

| rival | workload | the rival | the rules | verdict |
|---|---|---|---|---|
| No rule 2: a client sends every call at once (`BATCHES=0`) | `narrow-burst` | never recovers; 856,000 calls incomplete; 3.58 datagrams a call at worst | normal 1.2 s after the burst; 1.42 | rule 2 stays |
| No rule 1 beyond the client (`URGENCY=0`) | `narrow-burst` | 242 ms of belief left | 1,781 and 1,678 ms | rule 1 stays |
| 128 or 256 unanswered slots (`SLOTS`) | `narrow-burst` | p99 669 and 633 ms; 1,785 and 1,697 ms left | 695 ms; 1,678 ms | alike here; 512 won on separate machines |
| Earlier retries (`DEVIATIONS=2 MARGIN=125`), on an earlier commit | `peak-loss` | p99 2.99 ms; 1.18 datagrams a call | 2.77 ms; 1.08 | lost |
| No deferral of a call that is a few ms late (`LEAST_LATE_MS=10 LEAST_AGE_MS=5`) | `pauses` | p99 17.8 and 16.6 ms; 1.03 replies a call | 19.1 and 20.4 ms; 1.11 | **adopted** |
| | `crashes`, `peak-loss`, `narrow-peak`, `flood` | p99 8.8, 2.66, 10.4 and 10.8 ms | 15.6, 2.72, 10.1 and 10.0 ms | |
| Drop queued calls that no client waits for (`DROP_ABANDONED=1`) | `narrow-outage` | slow until 6.0 s after the outage | 6.1 s | no gain |
| That, and deferrals of up to 600 ms (`LONGEST_DEFERRAL_MS`) | `narrow-outage` | 6.4 s; 1.30 datagrams a call at worst | 6.1 s; 1.54 | no faster |

The last two were a wrong guess. A trace of a recovery showed five copies for each new call, so we blamed the copies. But fewer copies
drained the backlog no faster, and nor did 16 load processes in place of 10. We suspect the leader's one thread: on a busy machine it had half of a core, and drained 150,000 calls a second.

A build without rule 5 is caught by the [audit](audit.md), since leases expire in its outages.

Three more were rejected by reasoning, and not built.

- **Write numbers of their own for urgent calls.** A second identity would double a client's quotas, and a second sequence would change the
  state machine. Instead ordinary writes may use only half of the numbers, and writes that block an urgent one become urgent too.
- **A debt for each sender,** with its datagrams dropped unparsed. It needs state and a rate. Instead one datagram of copies draws about one
  datagram of answers, and a datagram has at most 64 calls.
- **Stopping lease time altogether in an overload.** It would need a limit, after which every lease expires at once. A clock that runs
  32 times more slowly needs none, and dead holders' leases still pass on.

## Wrong guesses

The first four were seen in the simulator, with 1,000 runners.

| guess | what happened | now |
|---|---|---|
| A frontend that gets no answers should leave service. | Clients wandered, and queued each call at several frontends. After an outage of 5 s they had sent 3.24 datagrams a call, and were normal after 4.5 s. | It stays in service: 2.52 datagrams, and 1.8 s. |
| Each deferred call can have its own timer. | A minute's outage cost 6.06 datagrams a call. | A client's deferred calls share a datagram: 1.04. |
| A search need try the sequencers only once in each lap. | With all proxies paused, 1 or 2 leases expired. | Every second try is at a sequencer, and 1.3 s of belief is left. |
| Counting each call's losses finds a link that drops large datagrams. | The proxy left service and returned every 1.3 s, and the count also fired on overflow. | Heartbeats fill a datagram. |
| 128 unanswered slots are enough. | On separate machines a backlog drained at only 260,000 to 350,000 a second, and a burst took 4.9 s to clear. | 512 slots: 1.5 s, with the same belief left. One run each. |
| A host's share can follow the hosts at its own frontend. | A flood took the whole window of the idle standby, and the others' p50 was 25 ms. | Shares are counted at the busiest frontend: 1.7 ms. |
| One manual renewal of a lease need fall due. | A second, asked for while the first was out, waited 15 s as an ordinary call, and the lease expired. | The second falls due too. |
| So every manual renewal may fall due. | In a minute's outage urgent calls piled up, and 22 of 30 fleets failed. | It waits while an urgent one is out: 0 of 30. |
| Nothing needs the limit on a stamp's age. | No story did, but two rare seeds did: ticks filled the window on slow disks, and a deposed sequencer was never told. | Ticks fill only a sixteenth of the slots, and an old stamp draws a reply. |

## Rule 5 took five corrections

Rule 5 is the only rule that trades one promise against another. A signal that is too deaf expires live leases (P7). A signal that
one runner can raise delays every handover (P8). The [audit](audit.md) attacked both sides on real processes.

| the first version | what broke | correction |
|---|---|---|
| Late meant that the urgent queue had not been empty for 300 ms. | A runner with 32 addresses delayed a handover by 5.6 s, while every holder was served at once. | Hosts must also wait 150 ms for a turn. |
| Each proxy counted by its connections. | One runner opened 200 at a proxy that then died, and a handover was 9.5 s late. | Proxies count only while most of them are unserved. |
| A new sequencer knew of no clients. | Sequencers restarted 10 s before the proxies, and all 3,616 leases expired. | It counts the clients as unserved until it hears a proxy. |
| A call was late after 300 ms in flight. | With hops of 78 ms, large holders at one address were held at their cap, and 519 to 646 leases expired. | 150 ms, and the bound is stated. |
| Only calls that had been read could be late. | Under a flood, on a machine with three times more work than cores, 5,197 leases expired. | A frontend that stays behind with its socket is late. |

Three attacks still work, and are [known issues](../docs/known-issues.md).

- A runner with the holders' own key and source address, and 600 connections of false urgent calls, expired 3,000 leases. A frontend
  cannot tell its connections from the holders'.
- If every client is cut off from frontends that are themselves well, lease time runs on. The servers cannot tell that from an idle cluster.
- Without proxies, a runner that floods a sequencer's socket faster than it is read delays handovers for as long as it floods. This is the
  price of the last correction. We chose the holders' leases over the waiters' time.

## Rule 5 counts frontends, not clients

Those five corrections left a rule that weighed each frontend by its connections, and slowed lease time while two thirds of them were unserved. It
broke P7: `proxies-killed` lost 1 or 2 live leases in 4 of 15 runs. A trace showed why. Within 0.4 s most clients had reached the two sequencers,
whose frontends were then late in turn. With half of the clients unserved, lease time ran at full speed.

Three new fleets in the simulator show the general fault: a count of clients at the frontends cannot see the clients that do not get there. The table has the
fleets, of 60, in which a running holder's lease expired after 8 proxies died for 10 s.

| lease time is slow while | the link to the sequencers is too narrow | 30 to 70% of the clients cannot reach them |
|---|---|---|
| two thirds of the clients are unserved (`914fe5b`) | 30 | 59 |
| after an outage, until nine tenths are served | 30 | 5 |
| that, and a client that is searching does not count as served (`986ef64`) | 30 | 3 |
| **most proxies are silent, for up to 30 s** | 0 | 0 |

The last rule is the shortest. It removes the count of connections from the frontend and from the heartbeat. It has a price: if most proxies
die and the sequencers serve every client, a dead holder's lease now waits for up to 30 s, where it used to wait for under 1 s. No rule can avoid that
and keep P7, since a holder that died with the proxies looks just like one that cannot reach the sequencers.

The first form of this rule (`0da092f`) had five holes, which an audit and runs on starved machines found within minutes.

| hole | what happened | now |
|---|---|---|
| A proxy that had drained did not count. | `systemctl stop` of all proxies expired 3,616 leases, where `kill -9` expired none. | The exception is gone. |
| Only frontends that were in service counted. | With every frontend thread starved, ticks went on, and 1,510 leases expired. | A silent thread fails, and so does an empty list. |
| A restarted sequencer knew no proxy that had been in service. | It heard eight that were out of service, and lease time ran. | Each counts for the sequencer's first 30 s. |
| Only listed frontends counted. | After a failover on one machine, 260,000 calls were late at the standby. | Any sequencer counts. |
| A standby was listed however far away it was. | At 160 ms it slowed lease time for good, in 24 of 24 fleets. | The proxies' rule for round trips applies, and such a standby does not count. |

That last change opened a hole of its own, which the final audit found. A holder of 1,000 leases that lost three datagrams in a row moved to the far standby,
and stayed there for 5 s while lease time ran. With that loss forced, leases expired in 10 of 12 fleets. Asking for the route after 1 s cured it, but then 2 of 30 fleets with
a half-cut frontend were not normal in time, as their clients kept returning to it. So a client asks after 1 s only at a frontend that its route does not name.

Two ideas were dropped. Keeping a frontend "late" for 1 s after it had caught up lost no lease in four runs, but one of them, on an overloaded machine, had
six late expiries, which we did not trace. Clients could report their own lateness, but then one runner with many connections could slow lease time.

## Servers that are starved of CPU

Five runs of `flood` on earlier commits had lost 1 to 875 leases, and were never traced. So we ran `flood`, `overload`, `narrow-burst`, `narrow-outage`,
`proxies-killed` (also for 45 s) and the `starved` workloads on virtual machines of 8 cores, at 0.1 to 1 times their rates. In most runs some or all of the servers were
confined to a few cores, with up to 32 busy loops. The sequencers logged lease time. A loss is *real* if, by that log, the lease expired while its holder was renewing it.
Of a large loss we checked about 400 leases.

| code | runs | reported a loss | had a real loss |
|---|---|---|---|
| `6689297` | 124 | 46 | 13, of up to 5,369 leases. They showed the second, third and fourth holes above. |
| that, with those three holes closed | 48 | 15 | 2. One is like the next row. The other lost 5 leases after 54 s without service, which is rule 5's limit. |
| `0a1cf60`, with both sequencers and 32 busy loops on one core | 33 | 5 | 5, of 247 to 963 leases |
| `0a1cf60`, in other conditions | 30 | 7 | 0 |
| that, with all three corrections to the bench, mostly `proxies-killed` | 12 | 0 | 0 |

**A starved sequencer** stops for about 300 ms at a time. When it wakes, its frontends can look idle, since their clients are searching. The
next stop then added 95 ms of lease time, because the clock runs that long after a save.

| remedy | lease time gained in 24 s: median, worst | runs that lost leases |
|---|---|---|
| none | 1.0 s, 4.9 s | 5 of 33 |
| slow lease time for 1 s after the sequencer's own pause (not committed) | 0.9 s, 2.5 s | 0 of 33 |
| **the clock skips any pause longer than `failure_timeout`** | 0.35 s, 1.2 s | 1 of 36 |

We chose the last, because it leaks least and delays no handover beyond the pause. Its one loss, of 34 leases, came 2 s after the sequencers had their CPU back. The
frontends were prompt by then, but the load generator, on the same 8 cores, was reading its datagrams up to 1 s late, and so its clients went on searching.

**The other reports were the bench's own faults.** [Three are corrected](changed-tests.md#the-benchs-holders). A fourth was [corrected later](bugs/grants-never-handed-over.md): if a late grant's first renewal fails, the client
releases the lease and never hands it over, but the checker may count it as lost (1 to 46 leases, in 4 of those 30 runs).

**`late_expiry`** was the only violation: 1 to 92 leases, in 12 of the first 172 runs, all `flood` or `overload` on shared cores. In the three runs that we traced, a frontend had not emptied its socket for
over 300 ms, so lease time was slow. Most renewals were prompt all the same, so the checker did not excuse it.
We tried ignoring the calls that a frontend has no room for while it is behind (`07f91f0`). Four of 12 runs of `flood` on 8 cores reported `late_expiry`
with that, and four of 12 without, so it went again.

## What is left

- **Size.** `src/frontend` and `src/client` have 3,867 lines, against 4,272 at `02c6d6f`. The frontend has 22 numbers that the simulator draws, and five that it cannot use:
  two for handshakes, and three for reports.
- **On a saturated machine rule 5 can slow lease time while most renewals are prompt.** The bench then reports `late_expiry`.
- **Recovery is slow.** After an outage of 5 s at the peak, the backlog drains at 300,000 to 460,000 a second, against 250,000 offered.
- **A pause of 10 to 30 ms still costs more than its length,** since a late call draws a copy and a deferral just when the CPUs are short.
- **A queue in a network interface is invisible** to the frontend. See [simulated-fleet](simulated-fleet.md).
- **A starved sequencer is not replaced.** No belief lapses, but other calls wait for seconds.
