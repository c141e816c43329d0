# Doubt and rivals: the clock never slows

**Problem.** One clock timed every lease, and guesses about outages slowed it. So a guess that protected one holder kept every dead holder's name from its waiter.
With all proxies dead a waiter was 20 s late, and a blinking link stopped lease time for good. [Four attempts](what-lease-time-counts.md) to mend the guesses each added a case.

**The rule.** The guesses set one bit in each batch, *doubt*. The lease machine keeps a *horizon*, which lags the clock by the doubt within the last 2 s of calm, and by a minute at most.
Deadlines come from the clock, and leases end unasked at the horizon. In between a lease is *overdue*, and yields once rivals have been heard for 4 s. Every ending still needs `deadline <= now`, so safety is as before.

## The options

A trial on the simulator ran these before this was built.

| | verdict |
|---|---|
| A fixed grace after each outage | Dead proxies, a heavy flood and a firewall each cost 60 of 60 running holders their leases. |
| One cap of 2 s on all slowing | The simplest. It lost the same 60 of 60. |
| Watermarks from each frontend | Only reasoned. A lost zone's frontends never report, and dropped datagrams are invisible. |
| Every lease lasts until somebody asks | It needs no sensor, but a healthy cluster shows dead holders for a minute. |
| **The same, but only in doubt** | Chosen. |

With 30 to 75% of datagrams lost, a rival's time of 2 s lost 72 of 360 holders to their waiters, 4 s lost 10, and 7 s none. A waiter's delay in lasting doubt is that time less 2 s.

## The figures

`sim_test --gtest_filter='Contested*'`, seed 1. There are 60 running holders, and half have a waiter. "Slow clock" is the same build at cluster version 3.
Its figures for dead proxies, floods and slow disks are within 0.1 s of the trial's for the old code. Times are the most seconds past a dead holder's deadline, outages included.

| fault | waiter: slow clock | the rule | reader: slow clock | the rule | lost, of 60: slow clock | the rule |
|---|---|---|---|---|---|---|
| `lost_zone` | 0.1 | 0.1 | 0.1 | 0.1 | 0 | 0 |
| `one_proxy_flooded` | 0.1 | 0.0 | 0.0 | 0.0 | 0 | 0 |
| `proxies_dead` | 20.1 | 3.8 | 20.1 | 20.8 | 0 | 0 |
| `holders_stranded` | 20.1 | 3.8 | 20.1 | 20.8 | 0 | 30 |
| `all_stranded` | 49.7 | 50.8 | 50.0 | 50.8 | 0 | 0 |
| `survivor_drops_30` | 10.4 | 4.6 | 10.5 | 10.9 | 0 | 2 |
| `survivor_drops_70` | 10.4 | 10.8 | 10.5 | 10.8 | 0 | 0 |
| `flood_drops_a_third` | 11.4 | 3.7 | 11.4 | 11.8 | 0 | 0 |
| `flood_drops_three_quarters` | 11.4 | 11.7 | 11.4 | 11.8 | 0 | 0 |
| `urgent_flood` | 12.3 | 5.4 | 12.2 | 12.6 | 0 | 0 |
| `syncs_of_150_ms` | 4.1 | 2.4 | 3.8 | 2.1 | 0 | 0 |
| `syncs_of_300_ms` | 10.7 | 4.4 | 10.8 | 6.6 | 0 | 0 |
| `syncs_of_1_s` | 14.9 | 12.7 | 15.0 | 15.6 | 0 | 0 |
| `links_of_80_ms` | 2.2 | 2.2 | 2.1 | 1.9 | 0 | 0 |
| `large_stamps_lost` | 14.9 | 4.2 | 15.0 | 15.0 | 0 | 0 |
| `flapping_150_150` | 8.3 | 5.9 | 8.3 | 9.0 | 0 | 0 |
| `flapping_150_70` | 11.1 | 6.6 | 11.1 | 11.8 | 0 | 0 |
| `blinking_proxies` | 2.7 | 1.0 | 2.8 | 1.0 | 0 | 0 |
| `firewall` | 7.8 | 7.8 | 7.8 | 7.8 | 60 | 0 |
| `power_cut` | 6.7 | 6.7 | 6.8 | 6.8 | 0 | 0 |

Every lease that the rule lost had a rival. A second waiter passed the first in 5 of 80 handovers, against 6.

A waiter whose deadline comes as the fault begins is 4 s late, not 2, since its calls count only in doubt. **Readers gain nothing,** and are up to a second later.
The simulated fleets' overloads, which have doubt only for moments, hand over up to 0.4 s later than before. That was not traced.

## What the trial had left

| question | choice | what lost |
|---|---|---|
| Where is the rivals' credit? | On the lease, in its unused `alarm`. | On the rival: a caller that only tries has no row. And one number cannot say whether a gap fell before or after a lease's last 2 s. |
| When has a lease yielded? | When a rival that needs the room removes it. | The trial made `expired()` true. Then a semaphore's rival ends every overdue holder, and `holder_count` needs a scan. |
| Shared names | One call credits all holders near their deadlines, at most every 100 ms. | Passing the credit on to the next holder: it is lost whenever the first one renews. |
| Gangs | A waiting gang goes round its names twice a second, at a position that follows from the time. So it needs no state. | Crediting only the first name in its way takes 4 s for each holder. |
| Alarms behind an overdue holder | They ring by the horizon, once. They share the index, 2^60 ns ahead. | The trial polled each 5 ms. Computing the earliest horizon rings again and again if doubt returns. |
| A turn in doubt | Longer by the lag, until the waiter counts as silent. | The trial's flat 3 s, which would let dead waiters cost 6 s, where 4 are promised. |
| A silent gang | It keeps its places, until a rival wants a name that it leaves idle. | By the horizon alone it would block a name for a minute. |
| A hint | `busy` shows when to try again, as the remaining time. | A new field, which old clients could not read. |
| The setting | A request and a command of its own. | A field of `Quota`, which is inside results that old clients decode. |

## Wrong guesses

- **That one call should prove 1 s.** Behind syncs of 1 s a waiter then needed seven round trips, 14.7 s, where the promise allows 13. It proves 1.5 s, so four calls are enough.
- **That a batch with no time of its own has no doubt.** It takes over the time of lost batches before it. Four such batches took 400 ms from leases in an outage, and the story that measures this caught it.
- **That every sequencer may conclude from a short log that the cluster is new.** A restarted one hears of the old session first. It then doubted nothing after a power cut, and 637 of 1,200 leases were lost in one story.
- **That any stall should leave 300 ms for a search.** That made every handover after a pause late. Only the second of two stalls within a second does.
- **That silence during a stall shows a firewall.** It added 2 s to every outage.
- **That the clock may stand as soon as most proxies fail and no client is heard.** A blinking link has rivals behind it, so the clock runs for the first second.

## What is left

`Doubt` replaces `Pace`, `Recovery`, `Flapping` and `LostCalls`. It still guesses, but a false alarm now costs a waiter 2 s, so no sequencer hands its guesses on.
The stamper's wait for a new session's backlog stays: it is what keeps holders safe before `finalize`, and it gates the unlogged reads.

- Before `finalize`, waiters fare worse than under 0.4.0 in two cases. Dead proxies are awaited for 60 s, not 30, and again by each sequencer that starts. A large call that keeps being lost stops the clock.
- **P5d is broken where the sequencer hears replicas that have no leader.** The clock takes any wait in which a majority pings for a wait on disks, and runs for 2 s of it. With five real replicas cut from each other for 4 s, a lease lost 1.99 s; under 0.4.0 it lost 0.09 s. The simulator's invariant allows 2 s in every outage, so it missed this.
  A `Ping` does not say whether its replica is in a view, and a replica whose disk hangs repeats no vote. Either the `Ping` must say so from cluster version 4, or the clock's patience must follow the latest saves. Neither has been tried.
- **Behind syncs of 1 s the promise is missed,** at 6 of 10 seeds, and at 8 with smaller datagrams. Crediting 1.5 s for a call had mended only the test's own seed. In a trace, calls reached the log 2 to 3 s apart, and the lease yielded 8.9 s after its deadline, at the first waiter's fourth call.
  That waiter's turn had ended when its `Confirm` arrived 1.8 s later, so the second waiter was called, and missed its turn too. The first got the name with its next call, 14.7 s late where 13 are allowed.
  A turn in doubt ends when its waiter counts as silent, which is sooner than such a round trip. A longer turn would let dead waiters cost more. The rule that is missing is probably the lease's own: a turn yields only to a rival that has been heard since.
- A link that is down for 400 ms of each second stops the clock each time, so the rival's 2 s take 4. The old clock was sooner there.
- The fleet that relapsed under a flood (seed 81400150176) no longer did in 100 runs. Why was not traced.
- Waiting gangs still poll. One now asks again by its holder's deadline, but it is not told of a release, so a long line of gangs still drains slowly.
