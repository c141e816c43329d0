# What lease time counts

**The problem.** Lease time had seven conditions, each added for one story. Independent tests then found both kinds of error on real processes: a power cut ended 2 to 83 of 4,200 live leases,
and a wrong MTU kept a dead holder's lease for as long as anybody watched. [An earlier trial](one-rule-for-lease-time.md) had rejected a grace after outages, and a clock for each frontend.

## The rule

Lease time counts the time in which a running holder could have renewed, and no other. A renewal must find a frontend, leave it, and be saved.
The clock is held only on evidence that one of those three fails for *renewals*: a lost call that renews nothing, and a proxy that has sent its clients on, are no such evidence.
Once held by an outage, it stays held until the holders are back, and not only the servers: until every frontend has drained its urgent backlog, and a search has had time to pass every address that may be dead.

The rule did not shorten the code. Each stage still needs its own sensor, and `Recovery` is a new one. It did decide what each may react to.

## The options

e2dc6463 has the last three behind `TIDELOCK_TRIAL`. Each ran 138 stories about lease time, which the chosen rule passes. The first row counts against the code before it, and the others against the first row.

| rule | mends | breaks |
|---|---|---|
| **the rule above, on one clock** | 8 expected failures (a ninth fix was [undone](bugs/false-alarms-of-lease-time.md)), and the new stories of backlogs and drained proxies | none, but [some had to change](#tests-that-changed) |
| a whole lap of 1.8 s after every outage of a second | none | 3: handovers are late after a plain pause of the replicas or sequencers |
| stop while no client has been heard for 1.2 s | 2: holders behind a firewall, and proxies that no file lists | 2: in a quiet cluster nothing ever expires |
| let the clock run, and put expiries off until frontends have been well for 1 s | 1: sixty keepers behind slow disks | 4: three handovers are late, and a flapping link ends leases |

For the last row we also taught `Annals` that an expiry can come after its deadline, and turned off its check of prompt turns. Four more stories failed there, which we do not count:
three read the clock itself, and in one the prototype's answer about an overdue lease did not decode.

The last is the larger rule: false alarms cannot add up over a TTL, since only a deadline that falls into one is late. We measured that on a lease of 20 s.

| for 17 s | before | expiries put off | the chosen rule |
|---|---|---|---|
| syncs take 90 ms for 0.7 s of each second | 1.15 s late | 0.23 s | 0.23 s |
| both sequencers pause for 60 ms in each 310, or 3.3 s in all | 5.58 s late | 3.81 s | 3.81 s |

So removing the two false alarms gained as much. The larger rule needs the same sensors, since it must still know when to doubt, and a lasting doubt then puts expiries off without end.
It also changes the result of logged requests, so the old rule would stay beside it until `upgrade finalize`. The prototype put off all expiries alike. One that asked after each holder's own frontend lost the earlier trial.

**Wrong guesses.** Restarting the search's time whenever a frontend was late made a fleet's handover 12.4 s late, where 12 s are allowed, so the two waits run side by side.
Taking every return of a silent proxy for a restart delayed handovers whenever the only proxy took a detour. And the first session of a cluster is not number 1, so at first every new cluster began with a stopped clock.

## Where P7 and P8 conflict

Take two runs with the same faults, in which no server receives anything from one holder after time *t*. In one it died at *t*. In the other it runs, and the fault keeps its renewals from arriving until *t* + TTL + *d*.
A rival waits in both. Until then the servers' inputs are the same, so they grant at the same moment in both, or not yet. P8 needs the grant by *t* + TTL + 100 ms, and P7 needs none before *t* + TTL + *d*.
For *d* over 100 ms no rule keeps both. A rule can only choose a bound, from what it sees of the fault: below it P7 wins, and above it P8.

| what the servers see | why a running holder may be unheard | the lease lasts longer by at most |
|---|---|---|
| most frontends have just returned | it is searching | 400 ms, and 200 ms for each address that may be dead; 1.8 s |
| a frontend is late after an outage | its renewal is in that queue or socket | 10 s |
| most proxies have died, or all have stopped | it reaches only those | 30 s in which some client calls |
| most frontends' sockets, or the sequencers' networks, drop blindly | its datagrams are dropped | 32 TTLs, while ticks are saved |
| nothing | a firewall has cut it off | nothing |

The last row is the same as a quiet cluster whose holders have died, so any bound there would be paid in plain use. If no rival calls before the holder returns, the two runs need not get different answers.
An expiry that nobody has seen could then be taken back. That changes the state machine's history, and was not built.

The proof has limits. It does not cover `DeadProxies.DelayNoHandover`, whose holder reached a sequencer after the proxies had died, so the servers could know that it needs none.
And P8 does not force the 10 s, since an outage adds its length: we chose that cap so that one frontend cannot hold every lease, and a longer backlog can still end leases.

Three more issues had no such proof, and are fixed: [a flood with no key](bugs/a-flood-with-no-key.md), [a large keep-alive](bugs/a-wrong-mtu-stopped-lease-time.md#a-large-keep-alive),
and [the last tick before an ordered failover](bugs/sessions-drained-leases.md#failovers-added-up).

### The wait for a search cannot be made up

An independent test measured that every handover is 0.35 to 0.8 s later than P8a allows after the frontends restart, where 3615f92 was on time.
For a lease that would end during the wait, that is the conflict above. A lease that ends later has no conflict, but the one clock cannot spare it.

Say that Ada's holder died before the outage, and Bob renews just as the wait ends. To be on time for Ada's lease, the clock must gain the wait on real time before her deadline.
Bob believes in his lease for a TTL of real time. So if the clock gains during that TTL and he renews no more, his lease ends while he believes in it, against B1. Some such Bob can exist at every moment.
The other way is to let the clock run and put expiries off, which is the last row of the options above. It broke four stories, one of them by ending leases.

### Further trials

ea7b1d2d has these behind `TIDELOCK_TRIAL`. Each ran 217 stories, and none was kept.

| for | rule | mends | breaks |
|---|---|---|---|
| dead proxies | await them for 2 s in which clients are served, which is one search | `DeadProxies.DelayNoHandover` | 8, in which running holders lose their leases |
| overload, full networks | half speed, and not a 32nd, while frontends are only late | none | none, but a due renewal would have 4 s where it has 60 |
| the same, and floods | a frontend is late only after 600 ms, or if half is dropped | `FloodedSocket.DelaysNoHandoverThoughAThird…` | 2, in which slow disks end a large holder's leases |
| three full proxies of four | list every usable proxy, however slow | none | none |

The third row only moves a threshold: a larger flood would bring the bug back. It did lead to [a narrower rule](bugs/false-alarms-of-lease-time.md), for overloaded replicas.

Dead proxies need a second pace, for the leases that have been renewed since the proxies died. Then the state machine must know why time was withheld, and a mistake there gives two holders, where today no pace affects safety. That was not built.
Nor was a list of each proxy's holders in its heartbeat, to end the wait once all have turned up elsewhere. It would hold about a hundred, and miss the last 10 ms of grants.

## Tests that changed

- Seven stories took "large stamps or results are lost" for an outage, and asserted that lease time stands still. Renewals now get through that fault. Each keeps its limit, and loses the renewals themselves instead:
  three of `OutageWithManySessions.*`, and `LeaseTime.StandsStillWhile…` (three). `LeaseTime.StandsStillThoughALostCall…` loses stamps over 200 bytes, where it lost those over 1,200.
- `Grace.RunsOnInAnOutage` asserted [the bug](bugs/an-outage-used-up-a-grace.md), and so did the unit test `LeaseTime.WithholdsAllElapsedTime…`.
- The simulator's check that an outage takes at most 100 ms no longer takes a lost large call for an outage, unless some client loses renewals with it twice.
