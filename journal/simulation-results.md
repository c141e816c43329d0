# What the simulator has shown

**Seven runs of a million seeds broke no safety rule. In [the last](#a-million-seeds-with-the-new-flow-control), 16 seeds failed:
9 recovered too slowly, and 7 showed mistakes in the tests.**
One core runs about 24 seeds a second, each about four
simulated seconds, so a million take an hour on twelve idle cores:
`build/tidelock-sim --count 1000000`. The first two runs were on a busy machine, with mimalloc preloaded.

| commit | seeds | result |
|---|---|---|
| 0851ccc | 120,000, from 1,000,000 | 6 failed. Five ran out of time with a slow disk in a bare majority, under a load that the trial no longer has, and one was a mistake in the checker. See `bugs-found.md`. |
| 90d1b4e | 60,000, from 3,000,000 | None failed. |
| 5ba4907 | 1,000,000, from 7,000,000,001: 45 simulated days, in 3 minutes on 320 cores | 20 failed; see [bugs-found](bugs-found.md#in-a-million-seeds). |
| 60137ec | 60,000, from 8,000,000,001 | 1 failed: in 8000013814 a laggard needs more than 10 s. |
| 4910eb8, 9f6cb87, 970a499, e3dfa80, 9c95481, and twice ece9d84 | 50,000 each, from 9,000,000,001 | None failed. These draw the shipped ratio of timeout to heartbeat, and watch from made-up revisions. The build also printed long waits: none used more than 65% of its bound. |
| just after the last laggard's fix | 12,000, from 9,100,000,001 | None failed. |
| 06c7370 | 1,000,000, from 9,100,000,000 | None failed. |
| aca4107 | 1,000,000, from 9,200,000,000 | 2 failed. 9200927903 stood still for good, and is mended (0154a2a). **9200917452 still fails:** with a very slow disk in a bare majority, it has a leader but no answer after 10 s. Its trace has not been read. |
| 0154a2a | 1,000,000, from 9,300,000,000: 45 simulated days | None failed. |
| 8e5134d | 1,000,000, from 9,400,000,000, with the frontends and the new failure detector | 87 failed: 62 made too little progress, 22 changed the leader though all disks were equally slow, and in 3 the trial threw an exception. See [bugs-found](bugs-found.md). |
| 8f08362 | 1,000,000, from 9,600,000,000, now with fleets of runners | **64 failed, and have not been read.** In 56 a fleet's latency was not normal in time: 51 with a flood (9600009024), 3 after an outage (9600345504), and 9600331616 and 9600410880. Eight made too little progress: with a partial partition (9600114768, 9600137647), a slow disk in a bare majority (9600166415, 9600811756), or a sequencer that loses some datagrams (9600297347, 9600338024, 9600487175, 9600617716). |
| 0053776 | 27,000, in fresh runs of 1,000 | None failed. |
| with the changes for [slow disks](bugs/very-slow-disks.md), [far newcomers](bugs/far-newcomer.md) and [cold starts](bugs/failovers-in-overload.md), in three stages | 55,000, likewise | 1 failed, in a draft: in 23698181128716856 a new client waits for over 4 s behind a slow disk. The window passes one `List` at a time while two other hosts use their turns, which is [a known kind](bugs/failovers-in-overload.md#the-failing-seeds). |

The profile is flat, with a fifth of the time in the allocator. Profile-guided optimization and
mimalloc together gave only 1.35 times, so neither is part of the build.

## A million seeds with the new flow control

At 898043f, all 1,000,000 seeds from 73,100,000,000 to 73,100,999,999 ran: 54 simulated days, at 9 seeds a second on each of 320 cores.
Sixteen failed. Only the first class is fixed.

| failure | seeds | cause |
|---|---|---|
| "tokens grow through an accepted loss" | 73100086989, 73100226382, 73100582803, 73100855701, 73100925950 | **A mistake in the checker, fixed in d39f960.** An acquire was saved before the attempt to accept a loss, and a `Resolve` fetched its result afterwards. The checker took that for a new grant. |
| "equally starved replicas cause no failover" | 73100200912, 73100427489 | **A mistake in the trial.** The storm had slowed the sequencer's clock. The replicas rightly replaced that sequencer, but 0.8 s after the storm, when the trial had begun. |
| No progress in 5 s, while a sequencer loses large datagrams | 73100993881 | **A replaced sequencer's frontend stays in service for one more timeout,** 1.44 s here and 300 ms by default. It ignores its sequencer's reply that it no longer stamps, and goes on deferring a client's call. It fell silent just as the bound ran out. |
| No progress in 10 s, with a very slow disk in a bare majority | 73100546270, 73100690250 | **A frontend forwards queued calls that no client waits for.** The storm had left many lists in its queue. A small window passed one in each round of 1.1 s, and the new client had to take turns with them. |
| A fleet was not normal in time | A flood: 73100127936, 73100249888, 73100620480, 73100658368. A pause: 73100489248. All 16 proxies die: 73100360864 | **Not traced.** No belief lapsed, and every call completed. The floods and the last show brief relapses, with a p99 of at most 153 ms; the pause was 0.3 s late. All but the last size their frontends for 70% or 80% of their datagram budget, above the [advised 60%](../docs/internals/frontends.md#how-long-a-due-renewal-waits). |

At a1eaea2 another million ran, from 74,200,000,000. **Twelve failed.** None broke a safety rule or lost a lease.

| failure | seeds | cause |
|---|---|---|
| **No progress in a partial partition** | 74200318872 | The leader reaches a majority but no sequencer, and never steps down. The followers' pings are 80 ms apart, so their `reaches_sequencer` flaps. Each flap restarted the stall timer. [Fixed](needless-failovers.md#found-in-a-million-seeds) in 6868a4a. |
| Two needless view changes after a pause of 5 s | 74200052800 | The leader took the sequencer for silent while it heard its repairs. [Fixed](needless-failovers.md#found-in-a-million-seeds) in 6868a4a. |
| A very slow disk in a bare majority | 74200361960, 74200986898 | As above: both traces show queued calls that no client waits for. 4 of 23,250 forced trials fail so. |
| "equally starved replicas cause no failover" | 74200621273, 74200798474 | The mistake in the trial, as above: both views began for `sequencer_clock`. Since 2270528 the trial first waits for one `clock_check_interval`, and still allows no view. |
| A fleet was not normal in time | A flood: 74200020128, 74200342176, 74200944832, 74200972064, 74200987456. All 16 proxies die: 74200675744 | [Mistakes in the two scenarios](simulated-fleet.md#two-scenarios-broke-their-own-assumptions), since mended. The floods used all of a machine's budget. These seeds draw other scenarios since 127782e. |

With the fixes above, 121,093 more seeds ran, from 77,000,000,000 and without fleets. One failed, 77000056724, in a partial partition. A follower got its stamps from the
leader, and so voted without acknowledging the sequencer. Calls were answered, but the sequencer told its frontend that it heard no majority. No frontend was in service,
and a new client was refused for good. With any message from a replica counted as hearing it, that seed passes, and so did 43,593 fresh ones, 24,218 forced partial
partitions, 14,531 forced lasting faults and 11,625 forced trials of starved replicas.

A third million ran in three parts: 430,000 at 07f91f0 and 300,000 at 9dfb640, from 81,300,000,000, and 270,000 at 1b5e2a2, from 81,400,000,000. Several of the fleets' bounds were
tighter than before. **Seventeen failed.** None broke a safety rule, expired a live lease or came to a standstill.

| failure | seeds | cause |
|---|---|---|
| A newcomer waits too long behind a slow disk in a bare majority | 81300055988, 81300232859, 81300784809, 81400244933 | Requests are executed throughout. In three, the window passes one expensive call at a time, while each other host uses a whole turn. |
| The same, with no slow disk | 81400198101 | Its first call waited 2.8 s in the backlog, and its later calls were being answered. |
| A fleet sends too many datagrams in an outage | 81300275584, 81300404608, 81300901888, 81400001728, 81400155264 | 2.0 to 2.5 for each call in the worst second. **Not traced.** |
| A fleet is normal 50 or 100 ms too late | 81300890176, 81400025376, 81400240416 | **Not traced.** |
| A fleet relapses under a flood | 81300011488, 81400150176 | In the first, p99 is 90 ms for 0.3 s, 2 s into the flood. **Not traced.** |
| A needless failover, for `sequencer_unreachable` | 81300160128, 81300148224 | In the first, proxies woke and read the standby's old replies first; fixed in 0f299b1. In the second, two proxies had just been given the clients of eight. |

## After the fixes since deb9149

| commit | seeds | failed |
|---|---|---|
| 7e52f1d | 85,000: 910,000,001 to 910,040,000, and 910,100,001 to 910,145,000 | 1 |
| 7e52f1d | 5,000 of random lasting faults, from 920,000,001 | 1 |
| 0be603c, which mends that one | **200,000,** from 911,000,001 | 3 |
| 0be603c | 5,000 of random lasting faults, from 921,000,001 | none |
| 6e4b9bf, the last change to the simulated code | **200,000,** from 930,000,001 | 3 |
| 6e4b9bf | 5,000 of random lasting faults, from 940,000,001 | [3](bugs/three-slow-seeds.md) |

None gave two holders, a lost write, a lower token, a wrong answer or a crash, and no running holder's lease expired. On a busy machine a core ran 9 seeds a second, or 2 of lasting faults.
The three seeds of 0be603c fail at 7e52f1d too, and so do 930099552 and 930156832 of 6e4b9bf. 930004522 passes there, but is of a kind that 7e52f1d has.

| seed | failure | cause |
|---|---|---|
| 920000947 | **A standstill** | A sequencer that kept crashing kept its office. [Fixed](bugs/a-crash-loop-that-answers-ticks.md) in 0be603c. |
| 910107144 | An outage took 106 ms from a lease | A small batch was lost amid a steady loss of large ones. [New, and open](bugs/sessions-drained-leases.md#a-small-batch-is-lost-too). |
| 911141119 | No large call in 2.5 s, while the sequencer got no large datagrams | The last failover for that reason was 0.5 s old. [New, and open](bugs/stranded-clients.md#a-second-fault-within-32-s). |
| 911146624 | A fleet sent 2.2 datagrams for each call in `outage-5s` | Its frontends were 80% busy. The scenario, bound and load are those of the [known](bugs/failovers-in-overload.md#the-failing-seeds) `Overload.AFleetSends…`. |
| 911039712 | A fleet relapsed in `flood-of-calls`: up to 1.35 datagrams a call, for 0.4 s | Likewise, those of `Overload.AFleetStays…`, which is not traced. |
| 930004522 | An outage took 123 ms from a lease | [As in 910107144](bugs/sessions-drained-leases.md#a-small-batch-is-lost-too). Batches of 387 bytes kept being lost, and so had one of 29. The result of one of 52 came late, and ended the sequencer's run of losses. |
| 930099552 | A fleet was normal 100 ms too late in `large-datagrams-lost` | A proxy kept losing a burst of renewals, and other calls with it. [New, and open](bugs/a-burst-that-kept-being-lost.md). |
| 930156832 | A fleet relapsed in `flood-of-copies`: a p99 of up to 210 ms, for 0.4 s | All 104 slow calls were at one proxy, which was at about 90% of its datagram budget; the frontends were sized for 80%. That is the bound and load of `Overload.AFleetStays…`, in another flood. What set it off is not traced. |

## Deliberate bugs

At ae5e9a1, `make mutants` caught all 21. Stories caught 19, and seeds 1 to 2,000 caught 18. The
seeds missed these, which shows where random search is weak:

- `no-confirming-round` and `verified-by-any-view`. Losing a write through either takes a long chain
  of well-timed faults. A story catches each, and `spec/` searches such chains exhaustively.
- `time-from-last-reading`. The real sequencer never stamps backwards, so its story writes the log by
  hand.

Apart from those, the rarest first showed at seeds 455 (`start-view-when-normal`) and 337
(`best-log-ignores-views`).

At aa24d3a it caught 26 of 27. `no-confirming-round` had got away because its story wiped a disk, and
generations had come to guard against that too. The story is now also told with an old copy. At 59bda42,
with four new bugs in the rules for generations, it **caught all 31**, with only seeds 1 to 200.

On the code of 0154a2a, a run that was stopped after 29 of the 31 caught 28. `time-through-outages` got away,
because the sequencer's own clock now stops in an outage too. It now removes both guards, and a story catches it.

A review then tried fifteen more, and five got away, among them a journal opened without `O_DSYNC`. Two others
were caught by only 1 or 2 seeds in 500. Since 28e3e51 a seed does not count: each patch names the one test that
was written for it, in any test program, and only that program is built. Each flaw of `spec/replication.pml`
has such a patch.

On the code of 828d35d, the tests caught 97 of 99. Both of the others were caught at 76eff02:

- `leader-resumes-view`. Its story looked only at the view in which the call ended, which was a later one.
  The story now checks at every step that the restarted leader does not lead its old view.
- `route-survives-an-outage`. Clients also asked for their route again after 1 s, which hid the bug. That
  interval has since become 5 s.

At bc2c91a, one whole run **caught all 99**.
