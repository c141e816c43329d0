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

## Three regressions

**An outage took 2 s from every lease** if the sequencer still heard the replicas (P5d). The clock took any wait in which a majority pinged for a wait on disks. With five real replicas cut from each other for 4 s, a lease lost 1.99 s.
The simulator's invariant allowed 2 s in every outage, so it missed this. It now allows 100 ms unless a simulated write was really slow.

| how the sequencer tells slow disks from an outage | verdict |
|---|---|
| A `Ping` says "in a view" | Only reasoned. Replicas are in a view while all stamps are lost, or the leader's execution hangs, and they notice a lost leader only after a timeout that stretches. |
| Patience follows the latest saves | Only reasoned. The save that ends one outage is slow, so the next outage would count. So would any outage on a long link. |
| Count the wait afterwards, once its cause is known | Unsafe. A lease that was stamped during the wait would be charged for time before its grant. |
| **A replica says that it waits for its disk** | Chosen. It sends `Votes` with no digests once a write has taken 40 ms. The clock runs while the leader and a majority are heard in one view, and are no quorum without such replicas. |

The strict invariant then failed in 4 of 8,000 seeds, by 6 to 12 ms. The clock had run on from the last answer, which can come well after the last save. It now runs on from the earlier of the two.
And a replica had reported a quick write as slow if its last ones had been. That was meant to close gaps between its reports, but the clock bridges those anyway.

That has a price. A large call that keeps being lost makes the leader step down again and again, and each election waits out a backoff of 150 to 400 ms. The clock had run through those outages, and now stands in them.
So in `large_stamps_lost` a waiter is 4.9 to 5.2 s late, where it was 4.2. The needless elections are the failure detector's fault, and remain.

**Behind syncs of 1 s, waiters missed their turns** (P8a), at 6 to 8 of 10 seeds. The first waiter's turn had ended when its `Confirm` arrived, so the second was called, and missed its turn too. The name passed on 14.7 s late, where 13 are allowed.

| rule | verdict |
|---|---|
| A longer turn | Dead waiters would cost over the 4 s of P8b. |
| A turn ends only once a rival has been heard since | The first guess, and only reasoned. It needs state for each turn, and one call of a rival does not show that the first waiter has had a round trip. |
| **A late `Confirm` takes the name back from a later waiter that has not confirmed** | Chosen. A called waiter believes nothing, so that is safe. It needs no state, and dead waiters cost no more. Gangs had this rule already. |

Seeds 1 to 10 now all take 12.7 s, and no second waiter passes a first.

**Before `finalize`, dead proxies were awaited for 60 s,** and again by each sequencer that started. A slow clock delays every waiter, so it again waits for 30 s, and the frontends again tell a successor how much of that is left.
The other side of that trade is as in 0.4.0 too: holders that reach no frontend lose their leases after 30 s, if some other client is served.

**A blinking link** kept 300 ms of doubt after each stall, for clients that search. They try every 200 ms, so it is now 210. With the link down for 400 ms of each second, a waiter's delay beyond the outages was:

| doubt after a stall | simulated, three seeds | real processes | |
|---|---|---|---|
| 300 ms | 1.6 to 1.9 s | 1.5 s | |
| 210 ms | 0.8 to 1.2 s | 0.4 and 0.6 s | chosen |
| 10 ms | none | none | It would count as calm the moments of service that a searching holder misses. |

`brief-outage` allowed a handover 2 s beyond the time for which the servers were down, and missed that in 4 of 36 seeds before these changes, and in 2 of 43 after them.
In the traced seed the replicas took 0.87 s to execute their logs again, and the doubt then lasted 1.37 s. The scenario now also allows 1.5 s beyond the outage that clients saw. The doubt was not shortened.

`slow-standby` must again hand over within 100 ms at its two seeds. Ten of 16 seeds take 0.20 to 0.29 s, which is [a known issue](bugs/a-turn-behind-a-failing-frontend.md).

## What is left

`Doubt` replaces `Pace`, `Recovery`, `Flapping` and `LostCalls`. It still guesses, but a false alarm now costs a waiter 2 s, so no sequencer hands its guesses on.
The stamper's wait for a new session's backlog stays: it is what keeps holders safe before `finalize`, and it gates the unlogged reads.

- Before `finalize`, a large call that kept being lost stopped the clock, which it did not under 0.4.0. Only `LostCalls` had told the stamper that no renewal was among the losses.
  `Doubt` now passes that on, and the stamper applies 0.4.0's rule until its batches can mark doubt (`LeaseTime.RunsBeforeFinalize…`).
- A link that is down for half of each second or more keeps the doubt up, so a waiter is up to 1.6 s later than the outages alone would make it.
- The fleet that relapsed under a flood (seed 81400150176) no longer did in 100 runs. Why was not traced.
