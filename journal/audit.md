# The audit

The simulator and the bench's checker were written alongside the system, and the simulator's
reference is the lease machine itself. The [audit](../tests/audit/README.md) is a second opinion on
[the promises](../docs/guarantees.md), from outside. Its model was written from `docs/leases.md` and the
public headers; where they were silent (what a refusal shows, whether a ticket has its own token), the
command line was asked. The checks of elections and of asking twice are younger than the rest.
All runs on one machine shared it with other work, at a load of 40 to 90 on 32 cores.

## On one machine

63 seeds at several commits, 10 of them with a background load of 25,000 operations a second offered,
and 14 confined to two busy cores:

| | |
|---|---|
| calls recorded and checked | 7.8 million |
| of those, unknown; not executed | 1.0 million; 0.9 million |
| spans of belief | 727,000 |
| faults, each kind about as often as any other | 6,992 |
| replicas that stopped on a full disk, and said so | 290 |
| demands for progress, all met | 4,150; the slowest in 2.4 s |

The first 45 of them were checked before the rule that made the finding below, and the first 35 had no
watchers. Only the last 12 had the two faults that the deliberate bugs called for.

`Failover.WithTwentyThousand…` had 24,000 calls unanswered when the session changed, and the old
sequencer counted 27,000 to 45,000 requests, resolutions included. Its stamps then reached every replica
again. The five journals were equal up to the entry that opened the new session. In four runs, 24,000,
23,282, 23,252 and 18,482 calls were granted, once each; the rest were not executed, and left nothing.

## On eight virtual machines

Five replicas, two sequencers with a controller each, and one machine for all clients, at an MTU of
1500, with 10,000 operations a second offered in the background. A loss of power killed the programs
and dropped their unsynced writes. It spared memory-backed files, so each case was run both with the
marker kept and with it removed, as a reboot would. The checker allowed no drift.

| run | faults | calls | verdict |
|---|---|---|---|
| 1 | power lost on one, two and five replicas, and on the sequencers; 1% loss; four partitions, one of them one-way and one with no majority; dates moved by up to 15 days; a replica's machine replaced by an empty one | 682,093 | passed, until a stricter rule made the finding |
| 2 | the same kinds after the fix, with disks capped at 300 operations a second for the power cuts to all | 523,072 | passed |
| 3 | two power cuts to all five, with disks capped at 20 | 22,733 | passed |

No replica whose marker was kept found its disk behind it.

## The finding

**A wait could report that it had done nothing, after it had held the lease.** A waiter that hears of
its grant too late, or never hears the answer to its confirmation, gives the lease back and rejoins the
line. If the wait then ran out, the call ended as `kBusy` or `kNotExecuted`, which promise that nothing
was left behind. In run 1, 29 of 18,354 waits did so, and one's lease was still refusing others 140 ms
after its call had ended. Nobody believed in those leases, so P6 held, but P4 did not. Such a wait now
ends as `kTooLate` or `kUnknown` (0667674).

The first checker missed it, because it excused every wait as unclear. It showed once that excuse was
counted, to see how much it was hiding. Nothing was found in replication or storage.

## Can it fail?

Every run ends by rejecting doctored copies of its own history. That tests the checker but not the
faults, so eight of the bugs in `tests/mutants` were also built into real programs, for one seed each:

| deliberate bug | first faults, 8 rounds | with two more, 4 rounds |
|---|---|---|
| `belief-from-reply`, `snapshots-without-results` | caught | |
| `vote-before-sync`, `vote-after-wipe`, `trust-after-power-cut` | missed | caught |
| `no-undo`, `snapshot-of-speculation`, `best-log-ignores-views` | missed | not tried |

So random faults alone were weak. A sync takes a millisecond, so disks are now slowed before all five
die; and a forgetful replica is now stranded on purpose with the two that missed its writes. The last
three need a precise order of events, and are left to the simulator.

The real power cuts had the same weakness. A build that votes before it syncs **passed** two of them
at 300 disk operations a second, and lost saved leases only at 20. That is why there is a run 3, and
why runs 1 and 2 say little about the order of votes and syncs.

One forgery was itself at fault, once: it hid from a watcher a grant that nobody else knew of, which
no check could notice. It now picks one that its caller saw.

## Choices

- **Unclear calls are not left open.** The usual way gives them no end, and the search can grow
  exponentially with the open calls; here one call in eight is unknown. That was reasoned, not tried.
  A grant that somebody saw ends when it was first seen, and the rest become doubts in the model.
  Checking run 1, forgeries and all, took 17 s.
- **Expiry is the model's free choice,** at any time after the deadline in real time, since lease
  time may pause. So the model catches early expiry, and only the census catches none at all.

## The repetition at aa24d3a

Its auditor had written none of the system, apart from the two fixes that
[a million seeds](bugs-found.md#in-a-million-seeds) called for. The guarantees said all that the design
promised, and every test that they name existed, but they lacked three limits: a second `init`, slow
progress under a partial partition, and leases lost to a full network.

| where | faults | calls | spans of belief | verdict |
|---|---|---|---|---|
| one busy machine, seed 452635, 6 rounds | 138; all 86 demands for progress met, the slowest in 120 ms | 239,987 | 24,852 | passed |
| eight virtual machines, as above | those of runs 2 and 3, with dates moved by up to 25 days; all 14 demands met, the slowest in 78 ms | 446,079 | 46,797 | passed |

## The repetition at c6077b7

Its auditor had written none of the system before the fix below. First the audit was held against the
documents, and against what had changed since aa24d3a:

| promise or path | what was missing | now |
|---|---|---|
| queued renewals share a request, and urgent calls go first | no client had more than a few calls open | a scheduler makes some 650 at once |
| deputies | all sequencers had one address, so there were none | odd seeds have one |
| dozing | the clients never rested | a fault that strikes in a lull |
| an outage counts as 100 ms at most | the model allowed expiry in real time | `outagesExpireNobody` |
| a belief leaves a margin for drift | nothing looked | `marginsKept` |

**The finding: an outage cost every lease 600 ms, not 100.** With all five replicas paused for 1.5 s,
two runs measured 569 and 581 ms. The sequencer stamps on for `max_stamp_wait`, 500 ms, those stamps are
saved when the replicas return, and each one's reading counted. The simulator's trial has a TTL of 2 s,
and never noticed. No belief was wrong, but a lease with under 600 ms left could expire in an outage.

Now the clock in the batches stops 95 ms after the last save (c6077b7), and 68 outages counted for 42
to 92 ms. Stamps say how far it is behind, or the replicas would replace the sequencer for a slow clock.
The price is that lease time runs slow while saves are over 95 ms apart. A shorter `max_stamp_wait` was
only reasoned about: the step after the outage would still have counted for 100 ms more.

| where | faults | calls | spans of belief | verdict |
|---|---|---|---|---|
| one machine of 8 cores; 12 seeds, 8 of them with the background load | 1,632; all 937 demands met, the slowest in 467 ms | 6,393,295 | 304,833 | passed |
| eight virtual machines, as above, with `deputies_above` at 1,000 | see below; all 29 demands met, the slowest in 693 ms | 1,499,675 | 75,539 | passed |
| the same, dozing, with no background load | the deputy's power cut; twice the sequencer cut off with two replicas; a power cut to all five; all 9 demands met | 167,241 | 7,071 | passed |

The second run had 1% loss throughout. Power was cut to one, two and five replicas (to two, and twice to
five, with disks capped at 20 operations a second), to the deputy and to the sequencer. There were eight
partitions, dates moved by up to 25 days, a disk made again by `init` and left with the two that had missed
its writes (the group waited), a disk that refused another `machine-id` until `move-in`, and a
replica's machine replaced by an empty one.

The new paths were taken. On one machine, deputies forwarded 4.9 million requests (the load's
included), 394,000 renewals shared a request, 7,318 batches were stamped again, and the group dozed off
110 times. On eight, the standby was forwarding whenever a serving group was asked. Overtaking and
announcements have no counters, so that they happened is only inferred. Each history had all 22
forgeries rejected, and a client built to share renewals of different TTLs was caught on both seeds
tried. After the fix, 420,000 fresh seeds of the simulator passed.

Three of the new tests were blind at first. The outage check measured nothing, because it took a
watcher's event for the last call. A lull paused the bench but not its workers, so four of the 12 seeds
hardly dozed, and the third run had to be added. And the story of the slow clock passed without its fix.

Still not checked here: the order of a line, that `acquire_all` is atomic, how late a lease expires,
`tidelock run`, backups, restores and rolling restarts. The bench and `tests/processes` have those.

## The repetition at 0154a2a

This one was on one machine only. Seeds 131598 and 131599 (3 rounds), and 848421 and 848422 (2 rounds, with the
background load), all **passed**: 975,677 calls, 240 faults, all 151 demands met, the slowest in 248 ms, and all 22
forgeries rejected in each. These faults swap no machine for its predecessor, so that commit's fix was only read: it
changes when a candidate gives up, not what it adopts. A fetch that starts over must pass its old mark within two timeouts.

## The repetition with frontends, and P7 and P8

Its auditor wrote no part of `src`. The audit could not see P7 or P8, so it gained [a second mode](../tests/audit/README.md#p7-and-p8).
All runs shared one machine of 32 cores with other work, at a load of 40 to 130. Half of the seeds had proxies.

| P1 to P6 | seeds | faults | calls | demands met | verdict |
|---|---|---|---|---|---|
| 1bc25e5 | 6, two with the background load | 477 | 1,808,832 | 321, the slowest in 520 ms | passed |
| 8f08362 | the same | 477 | 1,278,253 | 310, the slowest in 952 ms | passed |

| P7 and P8, with bursts | faults | renewals | least left of 3 s | latest handover; behind 12 dead waiters | verdict |
|---|---|---|---|---|---|
| c71b337 | 40 | 3,637 | 1,726 ms | 75 ms; 2.6 s | passed |
| 8f08362, also with a flood from the holders' address | 44 | 4,211 | 910 ms | 86 ms; 2.7 s | passed |

No lapse needed the excuse of a starved holder. When the holders were stopped for 2.6 s on purpose, 12 lapses got it.
Each history had all its forgeries rejected, 22 or 7. The contest of the three languages passed in both rounds.

**Two findings, both against P7.** The simulator missed them because its holders had one lease each, and its flood another address.

- A runner that never acknowledged its results filled the principal's quota of them, and every other client then ran one
  write at a time. With syncs of 4 ms, a holder lost 292 of 300 leases. Since 828d35d none of 1,000 lapses.
- A flood from the holders' own address shared their queue, and ended their beliefs. Since d583344 connections take turns.

**What is still so.**

- At 8f08362, Go and Python clients with ten leases each held beside the audit's own, at the flood's address. In one run of two,
  one of 60 Python leases lapsed, and two of 60 Go leases were in doubt. Neither the moment nor those processes' waits for a CPU were recorded.
  In two more runs none lapsed while the cluster ran, but that flood once left the audit's own holders only 213 ms.
- With the default `capacity`, no proxies and the machine's load over 110, floods from another address brought repeated failovers.
  A holder of 2,000 leases lapsed in 5 runs of 10, against none of 8 at a load of 40. That holder may have been starved too.

## The repetition after flow control was rewritten

Its auditor wrote no part of `src` or `clients`. P7 now names holders of 1,000 leases in three libraries, and has a second half. So
[the audit](../tests/audit/README.md#p7-and-p8) gained such holders, outages and hostile runners. All runs shared one machine of 32 cores, at a load of 20 to 80.

| | at | seeds | faults | recorded | verdict |
|---|---|---|---|---|---|
| P1 to P6 | 46338fa, e8d60ed | 8, two with the background load | 848 | 3,259,162 calls | passed |
| P1 to P6 | 312d0f0 | 4, two with the background load | 742 | 3,230,276 calls | passed |
| P7 and P8, with bursts | e8d60ed, af044ce | 4 | 103 | 4,046,264 renewals | no lease lost; one late handover, in the last row below |
| P7 and P8, with bursts | 312d0f0 | 2 | 54 | 2,185,207 renewals | passed; no lapse outside an outage |

No lapse needed the excuse of a starved holder. **Every finding came from a fault that was aimed at the rule that slows lease time,** after reading that rule:

| fault | what happened | since |
|---|---|---|
| one runner sends urgent calls from 32 addresses | it filled the urgent window, and a handover was 5.6 s late | fixed in bc5bdc8 |
| a proxy dies with 200 connections of one runner | a handover was 9.5 s late, while every live client was served | fixed in bc5bdc8 |
| the sequencers restart before the proxies, which alone the clients can reach | all 3,616 leases expired | fixed in bc5bdc8 |
| syncs take 96 ms, or a hop 51 to 78 ms | up to 2,995 leases expired: large holders at one address waited at their host's cap, and no frontend counted as late | fixed in 312d0f0, up to a stated number of leases; none lost in five runs since |
| 600 connections at the holders' address send urgent calls | 3,000 leases expired | a stated limit |
| all clients are cut off from running frontends | all leases expired | a stated limit |
| one address sends more than a sequencer's frontend can read | handovers were 5.2 and 5.5 s late; beside 1,000 other clients, 186 ms once | a stated limit |

The bench that supplies the bursts also lost up to 73 leases a run, because a `renew()` that overlapped another never became urgent. With that
rule removed it lost 2 to 10, which were not traced. The audit does not judge the bench's leases.

**Can it fail?** Each history had its 19 forgeries rejected. A build whose lease time never slows lost all leases when the proxies were paused. A build whose frontends
ignore urgency lost all in the floods, but only with the bursts beside them.

**Wrong guesses.**

- A frontend window of 128 was the first way to scale the cluster down. It left each host 2 units, and never loaded the sequencer's queue. Fewer slots in flight make the group itself the bottleneck.
- P8's probe was a read. Reads wait in a burst, so up to 3 s of a handover counted as an outage. The probe is now a renewal.
- With all proxies paused, a handover was 728 ms late although the probe had moved after 130 ms. Lease time is slow until most clients have moved, which is the likely cause. An inflicted outage now counts in full.

## The repetition at 9399a9c

Its auditor wrote none of the system. Up to five runs shared one machine of 32 cores and one disk with other work, at a load of 12 to 68. No run was repeated.

| | seeds | faults | recorded | verdict |
|---|---|---|---|---|
| P1 to P6 | 73833, 997909, 478796, 865930; with the background load 164947, 389028 | 1,272 | 5,120,076 calls | passed; all 694 demands met, the slowest in 588 ms; 22 forgeries rejected in each |
| P7 and P8, with bursts | 388403 | 21 | 886,661 renewals | passed; 19 forgeries rejected |
| the same, with proxies | 285832 | 31 | 1,230,608 renewals | P7 passed, with its 13 forgeries rejected; **P8 failed** |

**In the urgent flood from 32 addresses, a handover was 845 ms late,** where 100 ms are allowed. No lease was lost, and no belief lapsed outside an outage.
From 0.1 s before the deadline, the waiter's probe got no answer for 947 ms. All seven holders' renewals were slow then too, and their answers came with gaps of up to 313 ms.
No view or session changed. Each proxy had waited 0.65 to 0.95 s for a CPU in the 3 s before, but no wait was recorded during the delay.
A second earlier, another run had deleted its files and a new cluster had begun on the same disk. So slow fsyncs are a likely cause, but the audit does not record them,
and **the cause is not known**. The flood has not been ruled out.

Twelve more runs of that fault alone, with other seeds on a quiet machine, four of them with the bursts, all kept P8.

## The repetition after rule 5 changed

Its auditor wrote none of the system. [Rule 5 now counts frontends](flow-control.md#rule-5-counts-frontends-not-clients), so the audit gained five faults that are aimed at it.
The list of promises still matched the documents, and no check was changed. The runs went one at a time, on a shared machine of 32 cores at a load of 11 to 51.

| | at | seeds | faults | recorded | verdict |
|---|---|---|---|---|---|
| P1 to P6 | 6689297 | 185939; with the background load 719050 | 424 | 2,014,217 calls | passed; all 252 demands met, the slowest in 486 ms |
| P7 and P8, with proxies and the older faults | 6689297 | 965582 | 31 | 1,202,573 renewals | passed |
| P7 and P8, without proxies | 6689297 | 721751 | 22 | 919,324 renewals | P7 passed; **P8 failed once**, see below |
| P1 to P6, with the background load | 0a1cf60 | 809073 | 192 | 1,127,490 calls | passed; all 118 demands met, the slowest in 216 ms |
| P7 and P8, with proxies | 0a1cf60 | 703306 | 35 | 1,444,444 renewals | passed |

No lapse needed the excuse of a starved holder. **Three findings came from reading the rule,** and then running one fault by name, or a fleet in the simulator:

| fault | what happened at 6689297 | at 0a1cf60 |
|---|---|---|
| all proxies are drained, and the clients cannot reach the sequencers | All 3,616 leases expired, although killing the proxies lost none. A drained proxy did not count. | None expired in two runs. |
| the sequencers restart while the proxies cannot hear them | All leases expired. A proxy counted only once it had been seen in service. | None expired in two runs. |
| without proxies, the standby's link to the other servers takes 160 to 280 ms (simulated) | Lease time was slow for as long as the fault lasted, in 24 of 24 fleets, and no belief lapsed. | Clients are sent away from that standby. But **one host that goes on calling it still slows lease time with no limit,** in 8 of 8 fleets. The guarantees state that. |

One proxy of three did not delay a handover beyond its bound when it was killed, paused, starved or isolated, or when one runner flooded its socket. Nor did a standby that was starved of CPU.
With two proxies of three dead for 10 s, every holder stayed safe, and a handover waited for the proxies, as the rule says.

**In the flood from the holders' address, a handover was 212 ms late,** where 100 ms are allowed. No process waited for a CPU. The answers to all holders stopped
together some 30 times, for 31 to 119 ms, and that began before the flood. So slow fsyncs are again the likely cause, and again **it is not proven**. The audit now
records slow syncs of its disk. In 20 more runs of that fault, at 0a1cf60, the disk was quiet and the latest handover took 57 ms.

**A wrong result.** The first version of the fault with deaf proxies cut each link twice and restored it once. Its handover, 30 s late, was that mistake's doing.

The check of P8 excuses the whole of an inflicted outage, and those last 10 s. So only the simulator checks that silent proxies stop counting after 30 s.

## The repetition after the last fixes

Its auditor wrote none of the system. The list of promises still matched the documents, and no check was changed. No run was repeated.
The runs of P7 and P8 went one at a time, on a shared machine of 32 cores at a load of up to 86. All runs had their background load or bursts.

| | at | seeds | faults | recorded | verdict |
|---|---|---|---|---|---|
| P1 to P6 | 9dfb640 | 17258, 935859 | 424 | 1,382,501 calls | passed; all 234 demands met, the slowest in 490 ms |
| P7 and P8, with proxies | 6cbf736 | 871792 | 35 | 1,579,153 renewals | passed |
| P1 to P6 | 1b5e2a2 | 329536, 630307 | 424 | 1,662,852 calls | passed; all 271 demands met, the slowest in 611 ms |
| P7 and P8, without proxies | 1b5e2a2 | 897161 | 22 | 922,302 renewals | passed |
| P7 and P8, with proxies | 1b5e2a2 | 978688 | 35 | 1,323,667 renewals | passed |

No lease was lost, no belief lapsed outside an outage, and every forgery was rejected.

**One finding, against both halves of P7.** It came from the simulator, where `slow-standby` failed with seed 1 at 9dfb640. A holder of 1,000 leases lost three datagrams in a row,
and moved to the slow standby. That standby was not in its route, but deferred its calls, so it stayed for 5 s. It got under 700 renewals a second, and needed 1,000.
Since d282000 such a standby did not slow lease time either. Sixty other seeds passed, so the auditor forced the loss:

| the standby's link takes | at 9dfb640 | at 1b5e2a2, where a client asks for its route after 1 s |
|---|---|---|
| 200 ms | calls timed out in 23 of 24 fleets, and beliefs lapsed in 4 | |
| 280 ms | **leases expired in 10 of 12 fleets,** up to 648 in one | |
| either | | 30 fleets of that size and 300 drawn ones pass, with at least 0.88 s of each belief left |

The audit has no fault that slows only the standby's link. So the simulator alone checks this under load, and only for the C++ library.
