# The audit passed with every known bug in place

**Found by:** the review of deb9149.

**Cause.** Its faults were short, total and on the servers' side: a link was up or down, and a disk was slow or gone. Only C++ clients contended. It knew nothing of
forks, `tidelock run`, keys or accepted losses, and those are where the bugs were.

**Fix.** [`tests/promises`](../tests/promises/README.md) adds those clients and faults, and `make promises` gives a verdict for each line of
[the list](../docs/internals/promises.md). The list gained D55 to D72, and every line now names a check in the project; `tools/docs` fails if a named test or check goes.

## The runs

All but the last two were on four cores of a machine with a load of 50 to 150, with three or more trials at once. So a whole run took 14 minutes.
The last two had 32 quiet cores, where a whole run took 7 minutes, without the build.

| code | runs | calls | result |
|---|---|---|---|
| deb9149 | 46, seed 1 | 1.6 million | 26 broken, in the table below; 2 more were the check's mistake |
| deb9149 | 10, seed 4, mostly trials that were added later | | 2 broken; 1 not judged |
| with the first fixes of histories, failure detection and flow control | 53, seed 2 | | 9 broken, by six bugs of the table that were not yet fixed; 3 more were the check's mistakes |
| also with those of forks, Python's blocks and rotations | 29, seed 3 | | 3 broken: `healthyMeansSpare`, and `deadKeysStayDead` after a loss; 1 not judged |
| also with those of the health checks | `audit`, 2 seeds; `steady` with proxies, 1 seed; `stalled_logs` | | `steady` broken, see below |
| also with the later fixes of histories and flow control | 56, seed 5 | 1.9 million | 2 broken: `deadKeysStayDead` after a loss; 2 not judged, see below |
| also with keys that are never issued twice | 8, seed 5: those four, and four others | | none broken |
| with all the fixes up to the founder's note by boot time | all 60, seed 112476 | 5.1 million | none broken, and all judged: 75 promises kept, and 36 left to other tests |
| the same | `steady` with proxies, seed 6, which had missed its bound | | not broken |

| at deb9149, these trials | broke | promises |
|---|---|---|
| `forks` | two believers, with one token | B1, P6a, P6b, P6c |
| `deposed_workers`, `stalled_logs` | a Python block, and a job, worked in the next holder's lease | B1, D15, D20 |
| `earlier_disk`, in one run of two | saved writes were lost, and two clients believed | B1, B2, B5, B6, B14, B15, P1b, P1c, P2a, P2b |
| `second_init`, `sleeping_sequencer` | tokens went down; after `init`, two clients believed | B1, P6c, D37 |
| `accepted_loss`, `unfinished_rotation` | a revoked or retired key worked | D50, D65 |
| `sequencer_cut_off`, `hung_leader`, `newcomer_and_slow_disk` | no service for as long as the fault lasted | P5b |
| `flapping_frontends`, `long_proxy_outage`, `lossy_proxy`, `lossy_standby`, `rotation_at_a_rate`, `revoked_flood` | running holders lapsed, or lost their leases | P5d, P7a, P7b, P7c, D52 |
| `followers_cut_apart`; `hung_followers`, in one run of two | `wait-healthy` approved a stop that ended the service | D45 |
| `commands_in_an_outage` | `rotate-cluster-key` exited 3 after it had changed the key file | D22 |

Lines that share a check share its verdict, so the command calls 44 lines broken there. `large_datagrams` does not show its known bug: under
load the servers' own large datagrams are lost too, and that causes a failover.

A clean run does not clear the [known issues](../docs/known-issues.md). Their own tests show them, and their promises are still broken.

## Failures that were not the system's, or not clearly

- **The check's mistakes, mended.** Its attempts with a dead key counted as a use of the old cluster key, so `retire-cluster-key` refused. It demanded grants
  during the wait after a loss. It objected when a Python wait, in its last millisecond, was truthfully refused as busy. A worker could not open its stalling log.
- **`steady`: a handover was 0.3 ms over its bound,** 100.3 ms after an outage of 10 s in which all proxies were drained. The machine's load was 150, and its disk spent
  411 ms in slow syncs meanwhile. In the same run a starved Python holder lost 57 of its 1,000 leases. That seed was run once more, on later code and a quiet machine, and kept every bound. That fits starvation, but does not prove it.
- **`rotation_at_a_rate` was not judged once.** Its 200 clients had not all started in 30 s, with four trials and a build on its four cores.
- **`waiting_line` was not judged once.** The line was not as long as expected 10 s after the Python waiter started. Python took over 3 s to start in that run, but the cause was not proved, and the message now says more. Later, 3,399 Python clients were started on two cores, 24 at a time and at 3% loss, and each had a lease within 0.62 s.

## At 0053776

By a reader who wrote none of the code. All 93 lines of the first list still have their words and their assumptions. The runs were three at a time on four cores, on a machine with a load of 80 to 120.

| runs | result |
|---|---|
| all 60, seed 931236 | 56 kept, 4 broken, all judged. No wrong answer and no second believer. The four are below. |
| eleven trials of known issues, seed 11 | Each showed its known issue. With syncs of 200 ms, a lease of 3 s had not passed on after 40 s. Servers on an old key file also reject the new keys, so running holders lose their leases. |
| `large_requests`, which spares the replicas' datagrams | Kept. At deb9149 there was no service and leases expired, which `large_datagrams` could not show. |
| `steady`'s new faults, a lossy proxy and flapping links | Kept, in 11 runs of the first and 2 of the second. At deb9149 they cost 966 leases together, and the flapping alone cost 2. |

- **`steady`, both layouts: the Python holder of 1,000 leases lost 256 and 175.** In the 3 s before each loss it had waited 2.1 to 2.4 s for a CPU. No other holder lost any. The checker looks for
  starvation only before a lapse, and these lapses were in outages, so it did not excuse them. It was left so.
- **`steady`: a handover in a flood took 100.9 ms,** while the disk spent 177 ms in slow syncs. That fits a busy machine, but does not prove it.
- **`mixtures` and `flapping_frontends`: the Python holder lapsed before any fault,** during a start that took 25 s. The trials did not yet record starvation at that time, so the cause is not proved. They now do.

Those four were run once more with the same seeds, on later code: `steady` alone on its four cores, and with its new faults. All were kept. That fits starvation too, and proves no more.
Later fixes mended `killed_reaper`, `very_slow_disks` and `lost_revocation`, which have left `known.py`. In `old_cluster_key` only the rejections remain.

## At 6cdf621

After the last fix, by another reader who wrote none of the code. Since 0053776 the list has only gained the names of two tests. `make promises` ran once, with seed 619048, in 9 minutes on 32 cores.
For the first five, the end of `make test-all` ran beside it.

**74 runs and 4.9 million calls: 68 kept, 6 known, none broken, and all judged. Of the promises, 50 were kept, 25 broken by known issues, and 36 left to other tests.**
No run had two believers or a lower token. `busy_python.py` held. Both runs of `steady` had flapping links, and one a lossy proxy; they lost no lease.

| known | what broke, each for its issue's own reason |
|---|---|
| `clients_cut_off`, `one_visitor` | All 490 leases expired, in cuts of 8 and 36 s (P7c). |
| `dead_proxies` | A dead holder's lease of 3 s lasted 32 s (P8a). |
| `slow_disks` | With syncs of 200 ms and 490 leases at one host, one had not passed on after 40 s (P8a, and P5e, which shares a check). Every holder stayed safe. |
| `three_disks_forget` | Writes that were saved during the fault were lost, and with them the one order. That accounts for 22 of the 25 promises. |
| `old_cluster_key` | 14 commands with a valid key were rejected, all while the servers ran on the old file (B9, B13). No lease was lost. |

`stranded_at_the_standby` and `runners_on_both_sides` kept every check, now that calls take [detours](bugs/stranded-clients.md). Since then they may break none.

Then `steady` ran with seeds 606060 and 606061, side by side on 16 quiet cores each. All checks held through 60 faults and 1.8 million renewals, with flapping links in both and a lossy proxy in the first.

## The bugs' first reproductions

At e43ad3a, 103 of the 113 scripts that first showed the bugs of deb9149, or guard against a bad fix, held. At deb9149, 13 did.

| the other ten | |
|---|---|
| two wrong clocks; a flood from the holders' address; clients cut off; a flood with no key; a busy Python process; drained proxies; syncs of 150 ms | [Known issues](../docs/known-issues.md). |
| a rotation that is left at its first stop | Its set-up no longer leaves one, since exit 3 now changes nothing. [Set up again](bugs/review-of-keys.md), it holds. |
| `wait-healthy` with one sequencer | Its set-up needs the exit 0 that was the bug. |
| 9,000 leases behind one address | Not judged: a Python holder did not report its leases within 60 s, before any fault. On one core that happens again, and is no hang: the starved holder's own renewals keep its next `acquire` waiting until that fails as not executed, and the script waits on for the dead process. Run once more by itself, it held, as did its control; deb9149 lost all 9,000. |

## At b8c2170

After the last fixes, by a reader who wrote none of the code. All 93 lines of the first list still have their words and their assumptions, and no trial or check has changed since dc81040.
`tests/promises/run` ran once, with seed 252330, in 8 minutes on 32 cores. Other tests ran beside it, and the load fell from 68 to 14. `busy_python.py` was not run.

**74 runs and 5.9 million calls: 67 kept, 6 known, 1 broken, and all judged. Of the promises, 40 were kept, 6 broken, 29 broken by known issues, and 36 left to other tests.**

**Broken: in `steady` with proxies, a handover was 36 ms over its bound** (P8a; P7b, P8b, D44, D55 and D56 share the check or the run). After all sequencers were paused for 5 s, a dead holder's lease passed on
5,169 ms after its deadline, where 5,133 ms were allowed. No answer was wrong, and no lease was lost. The load was 44, but meanwhile no server was seen to wait 20 ms for a CPU, and no sync was slow;
only a Go holder waited, for 34 ms. The heir's own waits are not recorded. So starvation is not shown, and **the cause is open**. Service was back 56 ms after the pause, in a new session,
and [each session waits 20 ms](bugs/sessions-drained-leases.md#what-that-fix-left), which explains only a part.
That run was repeated once, with the same seed, to diagnose it. At a load of under 5, the same handover took 5,034 ms. The repeat kept every check, which does not clear the miss.

| known | what broke |
|---|---|
| `clients_cut_off`, `one_visitor` | All 490 leases expired (P7c). |
| `dead_proxies` | A dead holder's lease of 3 s lasted 32 s (P8a). |
| `slow_disks` | One had not passed on after 40 s (P8a, P5e). |
| `three_disks_forget` | Saved writes were lost, and with them the one order. This time **two clients also believed** that they held one name (B1), as the known issue says they can. No other run had two believers, and none had a lower token. |
| `old_cluster_key` | 15 calls with a valid key were rejected while the servers ran on the old file (B9, B13). |

Each of the six still shows its issue. `stranded_at_the_standby` and `runners_on_both_sides` kept every check.

The simulator missed that bound too, with the same fault and by as much. [Its cause](bugs/a-pause-looked-like-distance.md) was found and fixed later.
After this check, 0b29d81 put the clients' bounds on Confirms back to what they were before be3e591. The check was not repeated for that.

## At 9837135

By a reader who wrote none of the code. All 93 lines of the first list still have their words and their assumptions. `make promises` ran once, with seed 773425, in 22 minutes, three runs at a time on 12 cores.
Other tests ran on the other cores, and the load was 34 to 113. `busy_python.py` was run afterwards, and held.

**74 runs and 5.3 million calls: 64 kept, 6 known, 4 broken, and all judged. Of the promises, 34 were kept, 13 broken, 28 broken by known issues, and 36 left to other tests.** No broken run was repeated.
The six known trials showed their issues again. Only `three_disks_forget` had a wrong answer or two believers, and no run had a lower token.

- **`steady` with proxies: a handover was 33 ms over its bound, after a pause of all sequencers** (P8a; P7b, P8b, D44, D55 and D56 share the check or the run). It is the miss of b8c2170, and **the cause is now known.**
  A sequencer that wakes takes the stale echoes in the proxies' queued heartbeats for a round trip of up to 300 ms. A new session's clock waits for that round trip, so lease time stands still for some 125 ms while calls are answered.
  With proxies and default settings, 8 of 8 handovers were 117 to 157 ms late. Without proxies, 18 were at most 57 ms late; in a trial build that ignores those echoes, 6 were at most 46 ms late.
- **The other three were running when the whole virtual machine was suspended.** As it resumed, every process stalled for 2 to 5 s, and Python's for longest; servers waited up to 2.4 s for a CPU.
  - `rolling_restart` with proxies: a Python client had no service for 4.4 s, holders lapsed, and the Python holder lost its 50 leases (P5c, P7a, P7c, D23, D33).
  - `revoked_flood` without proxies: holders lapsed, and the Python holder was not yet safe again at the end (P7a, P7b, P7c, D52). The trial's record of starvation stalled too, and excused neither run.
  - `revoked_flood` with proxies: `marginsKept` (D8). That is the check's mistake. The recorder notes a grant's end before it reads `safe_until()`. It stalled for up to 123 ms between the two, and the value fits an automatic renewal in that time.

**A second load and checker** went after what this check does not judge: `list`, the atomicity of `acquire_all`, every kind of change in all three libraries' watches, and `safe_until()` against the service's own deadline.
It ran groups of 3, 5 and 7, multicast, full tables, evictions, and datagrams that were repeated up to 4 s late. 800,000 calls through 553 faults broke nothing.
Waiters in each library kept their places when cut off for 29.7 s, 36 handovers took at most 57 ms, and none of 32 outages was seen to take over 77 ms from a lease.

**The first reproductions' controls** ran in full: 111 of 113 held. The keyless flood has no control. `python_hangs.py` ran out of its 25 s on crowded cores; timed there, its calls went on steadily for about 25 s, and by itself it held.
Six cases got new set-ups. Each still fails at deb9149, and now holds, as does its control. But two wrong clocks lower the tokens if the machines also reboot, which is a known issue.

## At c2c4611

After the last fixes, by a reader who wrote none of the code. All 93 lines of the first list still have their words, and neither the list nor the guarantees have changed since 9837135.
Nor has any trial or check, but the recorder now reads `safe_until()` before it notes a grant's end. `make promises` ran once, with seed 17723, in 8 minutes on 32 cores.
The load was 4 at its start, and at most 37. The broken run ended the command before `busy_python.py`, which was run afterwards, and held.

**74 runs and 5.7 million calls: 67 kept, 6 known, 1 broken, and all judged. Of the promises, 40 were kept, 6 broken, 29 broken by known issues, and 36 left to other tests.** The broken run was not repeated.

**Broken: in `steady` with proxies, seed 17724, a handover was 111 ms over its bound** (P8a; P7b, P8b, D44, D55 and D56 share the check or the run). All proxies were drained for 10 s, with no way round them.
A dead holder's lease passed on 10,215 ms after its deadline, where 10,104 ms were allowed. No answer was wrong, and no lease was lost.

- The draining proxies answered the probe for the first 2 s, and the lease's deadline passed meanwhile. The probe's silence was 8,328 ms in all.
- A sequencer first answered the probe again, 128 ms after the fault's recorded end. Most proxies were in service 234 ms after that end, and the record shows waits for a CPU of 20 to 80 ms around then.
- The handover was late by 23 ms less than the time for which most proxies were away.

An independent tester of the promises traced it: **the miss is the system's, and is the known issue that lease time is slow while most proxies fail**, draining included (`DeadProxies.DelayNoHandover`).
P8a adds only the outage, so it allowed 8,428 ms, and the handover was 1.9 s later than its outage. The check excuses the longer of the fault and the probe's silence, so it is more lenient than the promise, and hid all but 211 ms of that.
Repeated 8 times, the same fault made a handover 1,260 to 1,953 ms later than the probe's silence. With the proxies killed, or only one drained, it was at most 44 ms.
The check was left as it is: to excuse the proxies' start as well would only hide more of this bug. The same fault was 0.3 ms over its bound in an earlier run.
After the pause of all sequencers, which missed the bound at b8c2170 and 9837135, the lease passed on in time: after 5,067 ms, with outages of 5,090 ms.

| known | what broke |
|---|---|
| `clients_cut_off`, `one_visitor` | Running holders' leases expired (P7c). |
| `dead_proxies` | A dead holder's lease of 3 s lasted 32 s (P8a). |
| `slow_disks` | One had not passed on after 40 s (P8a, P5e). |
| `three_disks_forget` | Saved writes were lost, and with them the one order, and two clients believed that they held one name (B1). No other run had two believers, and none had a lower token. |
| `old_cluster_key` | Calls with a valid key were refused (B9, B13). |

## At f649694

After the last fixes, by a reader who wrote none of the code. All 93 lines of the first list still have their words and their assumptions.
Since 7e52f1d the guarantees, the trials and the checks have not changed, and the list has only gained a table of the lines that open bugs break.
`make promises` ran once, with seed 861987, in 8 minutes on 32 cores. The load was 5 at its start, and at most 44. `busy_python.py` held.

**74 runs and 5.6 million calls: 68 kept, 6 known, 0 broken, and all judged. Of the promises, 46 were kept, 0 broken, 29 broken by known issues, and 36 left to other tests.**
`steady` with proxies, which broke at c2c4611, was kept with seed 861988. That shows no fix: its known issue is still open, and its check is still more lenient than P8a.
A promise that was kept here may still be one that [an open bug breaks](../docs/internals/promises.md#lines-that-open-bugs-break).

| known | what broke |
|---|---|
| `clients_cut_off`, `one_visitor` | A running holder's lease expired, or was not safe again at the end (P7c). |
| `dead_proxies` | A dead holder's lease of 3 s lasted 32 s (P8a). |
| `slow_disks` | One had not passed on after 40 s (P8a, P5e). |
| `three_disks_forget` | Saved writes were lost, and with them the one order, for watchers and observers too. Two clients believed that they held one name (B1). No other run had two believers, and none had a lower token. |
| `old_cluster_key` | Calls were refused without cause (B9, B13). |

Another independent reader ran the check at 7e52f1d, with seed 695497 on a loaded machine: of 74 runs, 68 were kept, 6 known and 0 broken, 11 more runs under that reader's own checker held, and apart from those runs that reader found [a turn that passes during a search](bugs/a-turn-during-a-search.md).

**The two mutants that f649694 mends are as strict as before.** No test changed, and each makes the same change to the code. Run again, each test passed without its mutant and failed with it.

- `snapshots-without-results` has new context only, and names the same test.
- `time-through-outages` names another test, which holds lease time to the same 100 ms, but for lost stamps and not for paused replicas.
  `LeaseTime.CountsATenthOfASecondOfAnOutageAtMost` passed with both guards removed, because its outage began before the first session's clock had started. It now also runs in a cluster that is a second old.
  Each guard has a unit test that does fail with the mutant: `Time.AnOutageIsOneCappedStep…` and `LeaseTime.StandsStillWhileNothingIsCommitted…`.

The reproductions of the review of deb9149 ran on the same code, with the set-ups mended that no longer fitted the commands. Of 113, 108 held. The other five are known issues:
holders that are cut off from all frontends, or flooded from their own address; and handovers behind drained proxies, a flood with no key, or slow disks.
Of the controls, 111 held. The flood with no key went on in its control, and the case of Python's collector [overran its 25 s](bugs/python-hangs.md), as it has before.
That case had also overrun in an earlier run at 6e4b9bf, on a loaded machine, while its other lease was still being renewed.

## At 87358d76

After the last change to `src/`, by a reader who wrote none of the code. `make promises` ran once, with seed 134160, in 10 minutes on 32 cores, at a load of 15 to 40. `busy_python.py` held.

**86 runs and 9.0 million calls: 82 kept, 4 known, 0 broken, and all judged. Of the promises, 85 were kept, 0 broken, 4 broken by known issues, and 51 left to other tests.**
No run had two believers, a lower token or a lost write that no operator had accepted.

| known | what broke |
|---|---|
| `clients_cut_off`, `one_visitor` | All 490 leases expired, in cuts of 8 and 36 s (P7c). |
| `dead_proxies` | A dead holder's lease of 3 s lasted 32 s (P8a). |
| `old_cluster_key` | 14 commands with a valid key were rejected, all while the servers were being run on the old file (B9, B13). No lease was lost. |

`slow_disks` did not show its issue: with syncs of 200 ms and 490 leases, the lease passed on within the trial's 7 s, where it had taken over 40 s.
Keep-alives are the likely reason, since those leases now need few requests. That is one run, and the trial does not hold a handover to P8a's 100 ms, so it stays in `known.py`.

### The list

Of the first list's 93 lines, 89 have their words and their assumptions. D15, D26 and D39 changed with their features, as the [changelog](../CHANGELOG.md) says, and so did the later D66.
**D43 changed too.** It said that servers with other `[limits]` are ignored. From cluster version 2 on the log decides the limits instead, so all replicas still apply the same ones.
The operator's mistakes that A4 cites have moved to [a table of their own](../docs/guarantees.md#outside-the-fault-model). They are no longer called known issues, and the table has cases that the old list lacked,
such as a recovery from a backup that is older than a raise of `max_ttl`. The list gained D74 to D77, U6, U7 and M1 to M4.

### What the check could not see before

| gap | now |
|---|---|
| No trial used the gateway. | HTTP callers contend with the libraries through two gateways that are killed, drained and paused. They hang up, retry and replay with idempotency keys, through failovers, a power cut, an accepted loss and changes of members. |
| Nobody contends for the holders' names, so a belief that a keep-alive extended wrongly had no witness. | `beliefsAreBacked` compares the holders' last beliefs with the service's list, in every trial. |
| Only the audit dropped leases beside others that were kept alive, and only in C++. | Go has its own keep-alives, and now its own keeper. Both keepers also run through `upgrade finalize`. |
| No trial had a fence, or ran `trust-disks`. | `fenced_workers`, `trusted_disks` |

Two controls broke as they should. With replays under a fresh key, `retriesGetTheFirstResult`, `atMostOnce`, `executedOrNot` and `oneOrder` broke. With the Python worker's fence left out, `fencesKillFirst` and `oneBeliever` did.

No recorder uses the Java client, the gateway's watch or its `acquire-all`. The C interface is used only through Python. No trial adds or removes a sequencer or a proxy, and `steady` has no roll call.

### The other runs

| code | runs | result |
|---|---|---|
| 443708c1, loaded machine | `failovers`, and `three_disks_forget` as it was; seed 969444 | One kept, and **one broken by the trial's own mistake**: it demanded service from an old copy beside two empty disks, which D26 now forbids. |
| 443708c1 and a little later, loaded machine | each of the seven new trials, the new `three_disks_forget`, and `waiting_line`; seeds 212410, 176877 and 484013 | all 9 kept |
| about c8746821, loaded machine | 13 trials of histories, keys and commands; seed 102055 | 12 kept, and `old_cluster_key` known |
| 87358d76 | `repeated_losses` again, to see why it took minutes | It was stopped while its checker ran. `refusalsHaveCause` searched the whole history for each of 56,000 refusals, and now does so once. Judged afterwards, that history kept every check. |

`three_disks_forget` has the same fault as before, and has left `known.py`. It used to allow lost writes and two believers. It now demands that nothing is answered, and then accepts the loss.

## Reads, zones and streams

By a reader who wrote none of the code. Since 4fa0c282 the list had gained P7d, R1 and Z1 to Z6, and no line had changed. The documents promised more, which is now P7e, R2, R3 and D78 to D80.
One behaviour is narrower than in 0.2.0, though no line's words are: a replica that stops cleanly in a bare majority is no longer verified, so it needs one of those two peers to resume. The changelog says so.

| gap | now |
|---|---|
| Nearly every recorded client also wrote, so its reads often went through the log. | Readers never write, and read a lease whose token changes every few milliseconds. `reads_unlogged` must be rising before the faults. |
| No client stayed with a deposed sequencer. | `reads_at_the_deposed` keeps some readers there, with the old leader and a follower. |
| No client had over 256 calls under way. | `streams` strikes when a client that keeps 5,000 calls open has had thousands of answers. |
| No trial had zones. | `clean_stops`, `restored_images`, `trusted_power_cuts`, `spare_steps_in` |
| Nobody had flooded a holder of 100,000 leases. | `large_holders_flooded`, `large_holders_crowded` |

Their first runs had seed 4101, on a machine with a load of 70 to 140. Of eleven, seven were kept.

- **`spare_steps_in`: the trial's mistake.** It made no data directory for the spare, which said so and exited. With one, the trial was kept.
- **`streams`, in both layouts: the mirror differed by some 3,800 leases.** A watch takes in about 25 changes a round trip, as documented, and this one was still in the third of six streams when the census stopped waiting.
  Left to catch up, it was exact. The trial now waits for that before the census, whose check is unchanged.
- **`large_holders_flooded`, slowed: the system's fault.** See below.

### A large holder in a crowd

In `steady`'s slowed group, each load was then tried by itself against holders of 100,000 leases of 5 s. A flood is 100,000 reads a second for 12 s.

| group | load | holders | ever in doubt |
|---|---|---|---|
| slowed | none; an ordinary flood; an urgent flood from one address; bursts | three | none |
| slowed | an urgent flood from 8 addresses | one | none |
| slowed | an urgent flood from 32 addresses | three | **100,000, 94,880 and 95,648** |
| slowed | the same | one | **100,000** |
| default settings | four urgent floods from 32 addresses, or from 96 | one | none |

The small holders beside them kept over 1.5 s of their beliefs. Hosts take equal turns, so the holder's host gets a 33rd of a full group, and each large holder needs 2,100 units a second.
A holder of 1,000 leases needs 35. That is by calculation; no counter was read. P7's assumptions all hold here, so this is a bug, and that one flood is now a trial of `known.py`.
Leases also expire there: in one run the Python holder kept only 47,101. Two earlier runs of that trial were not judged, since a build replaced a library under one, and the other was stopped after 140 s.

One control broke as it should. With the mutant `read-is-not-confirmed`, a reader at the deposed sequencer broke `oneOrder`. The other new trials have had no control.

## At 2e8df98c

After the last change to `src/`, by the same reader. `make promises` ran once, with seed 25648, in 11 minutes on 32 cores. Work at idle priority ran beside it, and the load was 60 to 100. `busy_python.py` was run afterwards, and held.

**99 runs and 12.2 million calls: 91 kept, 6 known, 2 broken, and all judged. Of the promises, 91 were kept, 3 broken, 5 broken by known issues, and 55 left to other tests.**
No run had a stale read, a repeated write, two believers, a lower token or a lost write that no operator had accepted.

**Broken: `streams`, in both layouts, by the trial's own mistake** (P2b, D18, D78). Its new wait for the mirror needed 200 ms without any change, which never come while the other clients run.
Timed afterwards, the mirror took in 7,000 to 15,000 revisions a second, and was level within a minute. All checks of those two histories held, but that complaint hid the comparison of the mirror.
The trial now waits, as long as before, for the revision at which the streams ended. Run once with the same seed, both layouts were kept. Its author made that change.

| known | what broke |
|---|---|
| `clients_cut_off`, `one_visitor` | A running holder's lease expired, or was not safe again at the end (P7c). |
| `large_holders_crowded` | The holders in C++ and Python kept 47,520 and 34,173 of their 100,000 leases (P7c, P7e). |
| `dead_proxies`, `slow_disks` | A dead holder's lease of 3 s lasted 32 s, and 7.6 s (P8a). |
| `old_cluster_key` | Calls were refused without cause (B9, B13). |

The bursts were of 60,000 calls a second, so no large holder has met six times the real peak. Only C++ clients read or stream in the new trials.

## Schedulers, gangs and mirrors

By a reader who wrote none of the code. No trial adopted, cordoned, preempted or asked for a gang. Only `audit` did, in C++ and with one client for gangs, so no two clients' gangs ever contended.
The trials of [`schedulers.py`](../tests/promises/README.md#a-trial) now do all of that, in C++, in Python and over HTTP. The list gained D55c, D55d, O7 to O9, W5, W6, H4, J5 and J6.

Their first two runs had seed 1. **Both broke `everyOperationRan`, by the trial's mistake:** it sent `acquire-gang` with an idempotency key, which the gateway refuses. Only the OpenAPI file said so, and now gateway.md does too.
Every other check held. Without the key, one of them was run again and kept, as were eleven older trials; a twelfth lacked a program, and was not judged.
As a control, the replay rejected a recorded history without one grant, release, transfer or `uncordon`, and it rejected an empty mirror. `preemptorsComeFirst`, `readsFollowWatchers` and `trailIsWhole` have had no control.

## At 09fdbbdf

By the same reader. Since 2e8df98c, D80 had gained an assumption: that no save was late in the last ten minutes. No other line was weakened.
`tests/promises/run` ran once, with seed 778637, in 14 minutes on 24 cores. Other work ran beside it, and the load was 117 to 137. `busy_python.py` was run afterwards, and held.

**102 runs and 10.8 million calls: 97 kept, 5 known, none broken, and all judged. Of the promises, 107 were kept, 5 broken by known issues, and 70 left to other tests.**

| known | what broke |
|---|---|
| `clients_cut_off`, `one_visitor` | A running holder's lease expired, or was not safe again at the end (P7c). |
| `large_holders_crowded` | The holders in C++, Go and Python kept 58,272, 66,464 and 75,385 of their 100,000 leases (P7c, P7e). |
| `dead_proxies` | A dead holder's lease of 3 s lasted 32 s (P8a). |
| `old_cluster_key` | Calls were refused without cause (B9, B13). |

`slow_disks` did not show its issue. It allows a handover 4 s, where P8a allows 100 ms, so that does not clear the issue.

Two fixes came later: f66d790f, so that no change comes twice in a stream, and 9b81d711, for a candidate whose journal is full. **This check had shown neither bug.** It was not repeated in full.
At 9b81d711, the twelve runs of `schedulers`, `streams`, `mixtures`, `power_cuts` and `failovers` ran once, with seed 71129, and all were kept.

No trial uses the new operations from Go or C, or through an accepted loss or a restore. Their largest gang has 156 names. The order of gangs (J2) and overload (D55b to D55d) are left to other tests.

## Role keys, moved disks and backlogs

By a reader who wrote none of the code. Since f1f8f141, D29 had changed with its feature, and the list had gained D48a and O10. No other line had changed.
The documents promised more, which is now D48b, D55e, D57a, D81 to D83 and O11.

| gap | now | its control, and what that broke |
|---|---|---|
| Every trial's proxies could read `cluster.key`. | `proxies_with_role_keys` | With no retirement, `deadKeysStayDead`. |
| No replica changed its address under load. | `moved_replicas` | With `move-in` for the old copies, `silentWithoutMajority`, `nothingLost`, `oneOrder` and five more. |
| Clients waited for their answers, so few calls piled up in an outage. | `backlogs`; one run had 13,375 acquires that were not executed | With some late grants recorded as not executed, `executedOrNot` and `oneOrder`. |
| No trial made sure that a replica restored a snapshot on several threads. | `restores_from_peers` | none |
| Nobody misused a saved handle. | `savedHandlesOnlyAdopt`, in the fleet | With the plain handle, that check and `oneBeliever`. |

The five first runs (seed 2205) were all kept, at a load of up to 130. But two trials were weaker than they looked.

- **The first control of `moved_replicas` answered nothing.** A sequencer had stayed up, remembered the later sessions, and stopped the copies by itself. The trial now cuts the sequencers' power too.
- **`backlogs` emptied every disk, but that did not make every replica fetch a snapshot.** Once it demanded that, both of its runs (seed 2210) were not judged. That part is now `restores_from_peers`, with frequent snapshots.

After those changes, the four runs of these three trials were kept with seed 2210. So were four older trials, with seed 2213.

## At 165d7d11

After the last change to `src/`, by the same reader. `tests/promises/run --share 2` ran once, with seed 442564, in 8 minutes on 24 cores, at a load of up to 122. `busy_python.py` was run afterwards, and held.

**107 runs and 11.9 million calls: 102 kept, 5 known, none broken, and all judged. Of the promises, 112 were kept, 5 broken by known issues, and 74 left to other tests.**

| known | what broke |
|---|---|
| `clients_cut_off`, `one_visitor` | A running holder's lease expired, or was not safe again at the end (P7c). |
| `large_holders_crowded` | The holders in Go and Python kept 66,976 and 35,132 of their 100,000 leases. The one in C++ kept all, but each was in doubt (P7c, P7e). |
| `dead_proxies` | A dead holder's lease of 3 s lasted 32 s (P8a). |
| `old_cluster_key` | Calls were refused without cause (B9, B13). |

`slow_disks` again did not show its issue. No trial uses Java, `monitor.key` or a server's `--listen`, and none reaches the rates at which [separate machines](a-million-on-separate-machines.md) broke P7c and P8a.

Four workloads of the bench then ran once each, on the same 24 cores. **Every operation completed, with no violation and no lost lease.** The load was 40 to 66 at their starts, so the times are not those of a quiet machine.

| workload | operations | p99, ms | longest stall, ms | |
|---|---|---|---|---|
| `crashes-in-flight` | 3,897,918 | 142 | 15 | **Only 5,984 and 10,133 were in flight** at the kills, where B11 speaks of 20,000. |
| `server-gaps` | 3,762,863 | 47 | 111 | 3,141 gaps a second |
| `no-op-storm` | 3,761,015 | 41 | 8 | 47,496 no-ops |
| `catch-up` | 22,866,534 | 14 | 32 | The follower voted 5.7 s after its return, and no belief lapsed. |

A copy of `crashes-in-flight` with bursts of 8 times the rate, in place of 3.5, had 17,095 and 13,382 in flight, and no violation or lost lease either.
In both runs the generator itself was late. So at this commit only the simulator checks B11 at its full size.

## At 4f6908e2

Two independent testers wrote a driver and a checker that are not part of `make promises`. They record calls in C++, Go, Python, Java and HTTP on real processes, and judge order, beliefs, `busy`, lines, gangs, mirrors and the trail.
The faults are kills, pauses, cuts, power cuts that drop unsynced writes, overload, zones, wrong dates, rotations, damaged journals and a half-finished upgrade from 3615f92. The checkers caught all 46 planted violations.
They judge P8a loosely, and leave out `restore`, `accept-loss`, rights and rates. The machine's load was 60 to 90. One line of the C++ client changed afterwards.

| code | plans | calls | result |
|---|---|---|---|
| 71e0a2be | 23 | 2.5 million | 21 held |
| 4f6908e2 | 23 | 2.7 million | 22 held |

No plan showed a lost write or a second believer. Nine of the last 23 showed late handovers (P8a), which are known issues. The three that did not hold:

- **A `busy` with no obstacle** was the older checker's mistake. A preemption had ended as unknown, and its reservation lasted for its TTL, as O9 says. The newer checker accepts that answer.
- **A newcomer passed a waiter** (D6). A proxy was cut off 65 ms before that waiter's turn, and other calls took up to 550 ms to find another. The waiter was skipped after 500 ms, and got the name next. That fits [a turn during a search](bugs/a-turn-during-a-search.md).
- **A driver seemed to hang.** An evicted client's preemption ended as unknown, and the driver then waited three times 20 s for a count of waiters that could not come. Every call ended.

The scripts of the reviews gave these results. The servers refuse the set-up of those that are not judged, or make it wait.

| review of | hold | broken | not judged |
|---|---|---|---|
| 3615f92 | 118 | 4: bytes overwritten just before a power cut, a gang behind a backlog, the largest conditional `acquire_all`, slow clean stops | 3 |
| deb9149 | 103 | 5: holders that are cut off, two floods, slow disks, drained proxies | 5 |

Each broken one is a known issue. The spare that dies as it votes held once, and failed in two other runs. The three of 3615f92 that were not judged held at 4ef3729d once `shorten-wait` was added, and one had its repeated revocations made real ones.
From a fresh clone, `make up` served the main job. `peak-loss` and `crashes-in-flight` had no violation and lost no lease, though only 6,678 and 10,974 calls were in flight at the kills.

## The check on 8d013286

Of 23 plans, with 2.8 million calls, 22 held. No write was lost, and no lease had two believers. In the other, a change in the trail was dated 26 ms early just after a power cut, where the checker allows 25.
That run was not kept, so its cause is inferred: [a session's first batches had no date](bugs/changes-had-an-older-batchs-date.md), and a script showed the same error after failovers.

## At be2d451c and ada24bf2

By a tester who wrote none of the code, but for the one fix below. The recorder and checker are the independent ones that were written for 3615f92, unchanged: about 70 C++ clients, whose calls must fit the one order that the watchers saw.
One fault is new. `rot` stops all replicas, changes 1 to 4,096 bytes in up to four places on a majority of the disks, sometimes empties or rolls back another, and often strikes again during the repair.
The machine's load was 25 to 310, so the times are only observations.

**All 21 plans held, with 3.0 million calls and 236 repairs: no lost write, wrong answer, second believer, lower token or lost lease.** Late handovers do not fail a plan. The last column has the latest, beyond the outages.

| code | faults | layout | seed | rounds | calls | handover, ms |
|---|---|---|---|---|---|---|
| be2d451c | one at a time | 1% loss | 101 | 17 | 143,418 | 49 |
| | several at once, power cuts, old and empty disks | 3 proxies | 102 | 17 | 117,205 | 810 |
| | changes of members | 3 proxies, 1% loss | 103 | 15 | 135,895 | 166 |
| | several at once | 7 replicas, 1% loss | 104 | 16 | 108,750 | 195 |
| | sequencer kills and power cuts, in bursts of 20,400 | | 105 | 15 | 375,059 | 1,124 |
| | `rot` | | 201 | 10 | 125,713 | 451 |
| | `rot` and kills | undamaged replicas on 0.4.0, frequent snapshots, 1% loss | 202 | 14 | 169,905 | 582 |
| | `rot` after a change of members | 2 proxies | 203 | 7 | 116,997 | 1,594 |
| | the same, to keep its logs | | 203 | 9 | 166,363 | 1,266 |
| | `rot`, with and without a change of members | undamaged replicas on 0.4.0 | 205 | 11 | 145,409 | 899 |
| | `rot` and one forgetful disk | 3 replicas | 211 | 12 | 136,626 | 815 |
| | the same | | 212 | 16 | 144,221 | 434 |
| | the same | | 213 | 17 | 154,242 | 892 |
| ada24bf2 | one at a time | 3 proxies, 1% loss | 301 | 10 | 62,715 | 22 |
| | several at once | 3 proxies | 302 | 8 | 55,947 | 764 |
| | changes of members | 3 proxies, 1% loss | 303 | 13 | 66,510 | 0 |
| | as 105, and dead proxies | 2 proxies | 304 | 13 | 333,167 | 4,259 |
| | one at a time | | 305 | 15 | 127,317 | 80 |
| | several at once | 7 replicas, 1% loss | 306 | 14 | 88,349 | 477 |
| | as 202 | | 307 | 12 | 118,535 | 623 |
| | as 203 | | 308 | 7 | 128,172 | 1,646 |

At fdec2da1, twelve trials of `tests/promises/run` ran once, with seed 50217, and all were kept, with 0.8 million calls: `mixtures`, `schedulers_in_faults`, `power_cuts`, `trusted_disks`, `second_init`, `accepted_loss`,
`earlier_disk`, `lost_revocation`, `three_disks_forget`, `repeated_losses`, `restored_backup` and `deposed_workers`, each in one layout.

**What failed.**

- **`accept-loss` dropped a cordon and revived a key** that a damaged disk had beyond its hole, and **a repaired replica exited after a rotation.** Single tries found these, and [both are fixed](bugs/a-loss-stopped-at-the-hole.md).
- **Three rounds of `rot` were not repaired,** and the group waited until the script put the bytes back. No write was lost. With seed 211, the cause was [the large frames of an earlier repair](repairing-holes.md#what-stays-lost), which is now a known issue.
  The two with seed 203 showed gaps as wide, but their logs were not kept, and the repeat did not show them. So their cause is inferred.
- **In 15 plans some handover was over 250 ms late** (P8a), and in two more over 100 ms. Those 15 all had several servers down at once. That fits the known issues, but none was traced.

**Single tries that held.**

- Sixteen lifts from 0.2.0 and 0.3.0, drawn at random: a laggard, an old copy, an empty or absent replica, up to four damaged disks, and up to three crashes or power cuts. Every lease was kept, and no released one came back.
- Sixteen accepted losses from a disk with a random bad byte, after the fix. One of those groups served again by itself. All 40 cordons and the revocation were kept each time.
- A second set of disks granted nothing and refused the first key, through four early power cuts, `confirm-principal`, `set-limit`, a repair, a return to 0.4.0 and an accepted loss.
- With a stalled loop, no pool of processes or threads began a job after an adoption, or after another task's release or transfer. After the block's own release they do, as documented.

**A suspicion, confirmed but left.** A C++ lease whose `then()` waits behind a stuck callback was still renewed after four TTLs, though no code had it. It is safe, and it follows from "a slow callback delays no renewal" (D13).
Python limits such renewals to one TTL, and C++ could too, if D13 allowed it. Go's calls return their leases directly, so it has no such queue; that is from reading.

No plan had clients in Go, Python or Java, or dropped unsynced writes. The trials had Go and Python. No repair had a large state.

## Lanes, records, doubt and small MTUs

Two checkers were written by authors who had not written the code, as throwaway scripts on real processes. Disks were in memory, so a power cut lost no unsynced write.

| plans | first runs | found |
|---|---|---|
| Records from Python, Go and HTTP, beside gangs and keep-alives, with 1% loss: mixed faults, the start of lanes, `max_leases`, a roll from 0.4.0, `accept-loss` and `restore` | five plans twice, 1.2 million events | Two large puts were wrongly refused as full. Both causes are fixed. |
| Overdue leases raced against waiters, gangs, sharers and preemptors, at an MTU of 1,280: dead proxies, servers and links, a half upgrade, `finalize` | seven plans, 27 runs, 172,000 calls and 4,900 handovers | No lease ended early, and no two believed. [P5d is broken](doubt-and-rivals.md#what-is-left). |

All ran again at 716aaa87, after the last change to the servers' behaviour, on a machine with four to eight runnable threads for each core.

- The seven plans of overdue leases held. The one for P5d proved nothing, since slow reads hid the 2 s.
- Six of the nine plans of records held. Two could not start their clusters' first calls in time.
- **The plan of mixed faults reported 25 wrong gets and 6 wrong conflicts.** Its checker takes the truth from one watcher, which had begun 2 s after the writers, and all 31 calls had ended before that.
  The 25 gets agree with the writers' own records of their commits. The six conflicts were not judged in another way.
- Two of CI's four upgrade trials missed P5 on that machine, with 2.1 and 3.4 s without service. The logs of the second show its replicas' loops stalling again and again.

**Tests that are weaker than before.** A reader of the changed tests objected to these, and they stand:

- The simulator's invariant allows 2 s in every outage, and not only if disks hang.
- `slow-standby` and `burst-3` allow a handover 1 s late, where they allowed 100 ms. Only the second is listed as a known issue. `flood-of-calls` excuses one of its two seeds.
- `LeaseTime.ManyCrashesOfAnIdle…` passes because an outage now counts from the last saved tick. The time that it measures has not changed.

`AtThePeak/power_cut` missed its 12 s by 0.07 s before compact Forwards moved its draws, and seed 800 missed a bound by 50 ms before smaller datagrams did. Both pass now, and neither was traced.

## The etcd front, counts, keep-alives and credit

By a tester who wrote none of the code, with throwaway scripts on real processes. Each server and each of three fronts had a network namespace, and two gateways stood behind HAProxy.
Disks were in memory, so a power cut lost no unsynced write. The load was 60 to 170 on 32 cores, so times have slack, and P8a's 100 ms was not judged.

| promises | who was recorded | the check |
|---|---|---|
| X1, X2, V5: etcd's order, transactions and watches | etcd's Go client, with nested transactions, compares of ranges, and past and serializable reads. Python wrote to the same space. | Four watchers of the whole space must agree. Their events are replayed, and each answer must be what etcd's rules give at its revision. No revision may be older than one that any client had already seen. |
| V5: etcd's leases | grants, puts and keep-alives at any front, which race with the expiry | None ends early, comes back, keeps a key or outlives a loss. An outage does not count against one. |
| X3: locks and elections | `concurrency`, and the Lock and Election services, with cancelled calls that are made again elsewhere | The winner's key is the oldest, and stays. No two tenures overlap, across losses too. |
| D3: `acquire_all` with a count | Python, against every other kind of call | The watcher sees exactly the names that were returned, or none for a refusal. |
| G1, G4: `keep-alive` and cancellations | HTTP through either gateway; Java with 300 leases, and with interrupted waits | No two believers. A dead handle is never kept. A cancelled request has no lease and no place, even if it is sent again. |
| P7c, P5d, P8a | 1,000 leases of 3 s in Python, Java's 300, and the contenders of the section above | No running holder loses a lease. An outage takes at most 350 ms from one. A waiter that is heard wins within 5 s and four round trips. |

The checker of etcd's calls caught all nine violations that were planted in a record.

### What failed

- **A front could start with an empty mirror, and answer from it.** One run had 170 wrong answers, linearizable ones among them, wrong events, and **a lock that was granted while an older key was first in line.**
  If a revocation or a `TimeToLive` was answered before the space had been described, the floor was still 0. The front then fetched the changes after revision 0, which means "from now on".
  The front's own test of faults restarts fronts too, and had passed. A plan that restarts them with such calls waiting gave 88 wrong answers, and none after the fix, 90536119.
- **A restarted front answered serializable reads from the space's floor,** which was 58 s old and lacked that front's own writes. 591be8c7 fixed it.
- **Two followers that returned empty stopped the group (P5b),** for 24 s in one run and for over 30 s in another, which the script then gave up. The space had tens of megabytes of records.
  In the first, a replica that the majority needed logged turns of up to 6.5 s, from the moment of their return. We infer that it was their donor; no profile caught such a turn.
  That code did not yet [bound a donor's turn](yielding-to-the-voters.md). With the bound, no run showed it.
- **The scripts' own mistakes.** Python's writer of records crashed in three runs, so its first puts had no record. The checker crashed once, and then took two grants that were `TooLate` for refusals.
  In three runs the slow disks were not slow, since the delay missed `io_uring`; later runs use the replicas' `--faults`.

Two observations break no promise, but a user would notice them:

- etcd's client keeps its stream of keep-alives at a front that is paused, or cut off from the cluster. A lease of 5 s then expired, since a cut-off front ends its streams only after `--timeout`.
- With syncs of 200 ms, a window of 12 slots and a flood of 12,000 writes, calls took up to their whole 10 s, and a handover up to 21 s. Its waiter was hardly heard. No running holder lapsed.

### The runs

Before the last merge, 27 runs used mixtures of the branches. All but those above held. They include the older plans of dead proxies, servers, links, a half upgrade and `finalize`, which did not run again at 90536119.
By a gauge that gives only a lower bound, none of seven kinds of outage was seen to take over 90 ms from a lease.

At 90536119 the new plans ran one at a time, with seed 12. **No run had a wrong answer, a second believer or a lower token, and no running holder of Tidelock's lost a lease.**

| faults | etcd's answers judged | its locks | other calls | result |
|---|---|---|---|---|
| 15 starts of fronts, with up to 99% loss | 17,159 | 339 | | held |
| fronts, gateways, the leader and the sequencer killed, paused or cut off; a majority paused; a power cut | 36,193 | 682 | 26,869 | held; holders lapsed only while the majority was paused |
| the same, with a space of 1 MiB and compactions | 60,152 | 934 | | held |
| two or three faults at once, with slow and empty disks and 1% loss | 9,555 | 299 | 14,128 | held; the longest silence was 0.5 s |
| a flood, with syncs of up to 200 ms and failures | 11,521 | 356 | 10,228 | held, with no lapse |
| two restores | 11,695 | 275 | 4,244 | held |
| two accepted losses | 26,494 | 534 | 5,410 | held |
| pairs of followers return, some empty, and are sometimes needed at once | 7,048 | 222 | 8,172 | **the group stopped for good** |
| the same, with the script mended | 43,402 | 882 | 21,103 | held; the longest silence was 4.0 s |

**The stop was the script's mistake.** It gave `wait-healthy` a flag that does not exist, and ignored the exit code. So it emptied two disks while two others had not been verified again, which is outside the fault model, and the group rightly waited.
The script now demands health there. The run of several faults at once had the same mistake, which could only make it harsher.

**Not covered.** `make promises` did not run, and no client of the Go library or of etcd's JSON was recorded. The rates were a few thousand calls a second, and nothing shows that the lanes used their threads.
Under 0.5% of etcd's answers could not be judged, since no watcher covered their revisions. Two lines of `src/` changed afterwards. At 30363f78 only the flood and the starts of fronts ran again, with seed 13, and both held.

## Anchors, credit and the cheaper router

A tester who wrote none of it read the changes after 6f2bc042, and ran them on one overloaded machine. So these runs judge answers, and no timing.
They ran on three trial merges of the work in progress. Only the later two had the credit, the etcd front and the gangs' notices, and the sanitizer ran on the first.

**Reading found two wrong answers,** before either reached a release. Each is fixed, with a test.

| what went wrong | the missing rule |
|---|---|
| A cancelled `Lock` of the etcd front could delete the key with which its retry held the lock, if its own put had come second. | A call that shares a key withdraws it only while a predecessor exists. |
| The gateway's `keep-alive` kept a handle that an adoption had spent. | A seat has no secret, and the cluster tells holders apart by their clients, which a gateway pools. So a token has one seat. |

**The runs found none.** A plan preloads up to 80,000 leases, and kills, pauses, cuts off or empties servers. Meanwhile clients of Python, Go, HTTP and two etcd fronts record their calls.
They use gangs, counts, preemption, shared names, records and anchors, and some waiters are paused so that they confirm late. The first four plans had no etcd front and no gateway's keep-alives.

| run | times | recorded | result |
|---|---|---|---|
| mixed faults; also at `max_leases`, or as the lanes begin | 4 | 820,000 events | held |
| faults half way through a roll from 0.4.0, and after `finalize` | 3 | over 660,000 | held |
| `accept-loss` from a leader that still runs, and then `restore` | 3 | over 340,000 | held. In two, the file had 7 and 32 commits, and the records had none that was sent after the loss. |
| the bench at 107,000 a second over 0.5 and 2 million leases, with watchers and seven faults | 2 | 16.7 million records | no violation and no lease lost, over 26 snapshots. The `lanes` threads ran for 11 and 13 s. |
| ThreadSanitizer: the 12 tests of `lanes_test` that have threads, and real replicas with 300,000 leases | 2 clusters | | no report |

`lanes_test` has tables too small for the encoder's thread, so **no test runs that thread beside the lanes' threads under ThreadSanitizer.** Here the real replicas did, and so did three of those tests, with a patch that always starts the thread and takes one piece in each pause.

Six runs failed at first. All were traced, and none to the product:

- In two plans, a worker passed a value of the wrong type, and never began. In two more, the checker did not know that worker's limit of 100 holders.
- One of those also had seven gets from before its watcher's first list, which the checker cannot judge.
- After one accepted loss, the records matched no state that the watcher had seen. They were exactly its last state and five confirmed commits that it had yet to poll. In that plan a paused worker also died of a SIGHUP, at about the time that the shell which had started the plan exited.
- The first sanitized cluster could not carry its load. Its watcher of all names ended 97 s behind, so the bench reported 97,620 missed changes, which fits the number that it had yet to read. At a quarter of that rate, and with one fault in place of seven, none was missed.

**At c8717039,** the three plans of mixed faults, a roll and both losses held again, in 846,000 events. The bench found no violation and no lost lease in 9.5 million records, with eight faults and a burst of four times one population's rate.

In that run 88,000 calls of the burst waited until they timed out as not executed, while the median call took 15 ms. With a larger burst and no fault, 134,000 did, and 83,000 under the earlier generator, in one run each.
After the burst the cluster served less than half of what it had served during it. So the generator's backlog drains far more slowly than it could, at least on a machine with five times as many threads at work as cores. That was not traced.

### Seen in the simulator, and traced later

Both have since been [traced and fixed](a-last-sweep.md).

- The trial `torn changes` told a gang `busy` though the checker saw nobody in its way: seed 1282 at dab2c4a1, and seed 11 under a prototype of the credit. Either the machine or the checker is wrong.
- `FlappingLink` with 30 and 10 lost leases at two of 48 seeds, 8 and 47, while [the laggards' rules](yielding-to-the-voters.md) were being tried.

## Before 0.5.0: under load, with the lanes on their threads

By a tester who wrote none of the code. The earlier checks ran at a few thousand calls a second, on disks in memory, and their scripts for the new calls were thrown away.
So this one is a file of trials, [`loaded.py`](../tests/promises/trials/loaded.py). `tests/promises/run --build build short` runs it and eleven older runs, in 9 minutes on 12 cores.

### The wording

The 279 lines of the list at 8d013286 are all still there, beside nine new ones. Each line and its assumptions were compared by script, and docs/guarantees.md by reading.
These had not been weakened: the three assumptions of the 10 s after a loss, `--tokens-above`, what promises 7 and 8 assume, and "`safe()` may turn false", which was "a belief may lapse".

| the manual's rewrite had | now |
|---|---|
| put any old server that cannot hear the new ones outside the fault model, and any new cluster that skips its wait | Restored: only servers that were named as destroyed, moved or started again, and only keys made in another place. |
| let lease time keep pace only "while anybody is served" (N14) | Restored: also in a healthy cluster that nobody calls, and while only the holder is cut off. |
| dropped "new keys in the old ones' place always wait" (N51), and that tokens grow though a sequencer was paused or cut off | Restored. |

These differences stand, since the code does not keep the earlier words:

- N1 excepts three limits on Python's blocks, and changes for operators. Each has a step in the changelog.
- An overdue lease that nobody asks for ends within a minute *of lease time* (D44). That clock stands while most proxies are dead and nobody calls.
- An outage counts from the last saved tick (P8a), which in an idle cluster is up to 75 ms before it began.
- N15 follows the new P7c.
- "Outside the fault model" has a new row, for other disks that serve in the minute after `init --first`.

One trial by hand: with new keys in an earlier cluster's folder, `shorten-wait --longest-ttl 1s` is accepted, though the note beside the keys says 10 minutes. A lease of the earlier cluster was then granted again.
That is an operator's false word, and so outside the model, but the command could have known.

### What is recorded

| | |
|---|---|
| records | C++, Go, Python, Java, HTTP, and etcd's JSON and gRPC swap the same four keys, so one check of revisions judges all seven. Four of them watch. Six commit and list a pair of keys. |
| anchors | Both etcd interfaces renew at the last moment, revoke, or let them expire. etcd's locks are beliefs that last as long as their anchor must. |
| some of a pool | C++, Go, Python and HTTP, on the contested names. A name that was passed over is recorded as not executed, so any sighting of the call's value there is a violation. |
| overdue leases | The contenders' leases of 125 to 500 ms, and timed waiters, through dead proxies, syncs of 120 ms and clients that are cut off. |
| the load | The bench, at 55,000 operations a second over 100,000 leases, with its own checker. The other clients add 2,000 to 4,000 calls a second. |

A replica starts its `lanes` threads only when it first hands them work. They used 2.9 to 22 s of CPU in each run, over the five replicas, and the execution threads 35 to 66 s.
So most slots still ran on one thread. The lanes' threads ran mainly in the leader and in replays.

**Planted bugs.** Each check of the new calls rejects doctored copies of every run's history. Four bugs were also planted in a copy of the server:

| bug | caught by |
|---|---|
| One guard in fifty ignores its revision. | `swapsBind`, `recordsAreWhatWasPut` |
| A renewed anchor gets nine tenths of its TTL. | `anchorsLast` |
| A call with a count leaves one more lease, and does not report it. | `executedOrNot`, `oneOrder` |
| A release is answered and not done, only on a `lanes` thread. | `oneOrder`, the bench, and 15 other checks; two replicas stopped as diverged |

The last also showed torn values of records, which looked like a bug of its own. Slices of one value are read from different followers, and those had diverged. No other run had a torn value.
It crashed a recorder the first time, so that run was not judged.

### The runs

The machine had 32 cores, and a load of 30 to 200 from other work. **No run of the real server had a wrong answer, a second believer or a lower token.**

| code | runs | result |
|---|---|---|
| 9f0c80d8 | the 99 older runs that need no release, seed 690001, two on each four cores | 94 kept, 1 known, 4 not judged |
| 9f0c80d8 | 7 under load, seed 1, while the trials were written | 2 kept, 5 broken |
| 57f507fd | the 11 that begin on a release, and 2 audits, seed 690002, two on each four cores | 9 kept, 2 broken, 2 not judged |
| 540a82e4 | `short`, seed 690003 | 14 kept, 2 broken |
| 540a82e4 | the 8 older runs that were broken or not judged, again with their seeds, each alone on four cores | 7 kept, 1 broken |
| 540a82e4 | `steady`, seeds 690004 and 690005 | both kept |
| 02612c31 | the three that had broken at 540a82e4, seed 690006, at a load of 70 to 80 | all three broke the same checks again |

Every failure was a bound on time, a set-up that was too slow, or the check's own mistake. A repeat that passed fits starvation, and does not clear a miss.

| run | what failed | cause |
|---|---|---|
| `failovers_under_load:apart` | `wait-healthy` took over 20 s after the leader's restart. | Not traced: its output was lost. Every replica's execution stalled for 30 to 160 ms each second. |
| `failovers_under_load:proxies+disks`, `disks_under_load` | `becomesHealthy` | The check gave `wait-healthy` a flag that it does not have. An earlier tester made the same mistake. A trial now inflicts no further fault without health. |
| `disks_under_load`, four times | Holders were safe again 5.5, 17, 5.6 and 7.8 s after a power cut, where the check allows 5 s. Once there was no service for 18 s. | The five replicas were replaying their logs, for 16 s and 5 s in the two runs whose logs were read for it. They had logged 40 to 60 s of the load. |
| `failovers_under_load:proxies+disks` | 14 s without service for one client, 58 views, lapses, and a handover that was 5.3 s late. | A proxy waited for a CPU for 14 s of that fault's 16. Most views took a starved sequencer for dead. |
| `failovers_under_load:apart`, twice | 3.7 and 3.4 s without service for one client, where 2 s are allowed. | A sequencer waited 8.8 and 9.8 s for a CPU in that fault. In the second run, handovers were already 2.3 to 3.6 s late before any fault. |
| `rolling_upgrade` | 2.2 s without service for one client. | Not traced. The load was 130 to 190. |
| `schedulers_upgraded` | Holders lapsed as the group shrank to three. | Every replica's loop stalled for 80 to 250 ms each second. |
| `large_holders_flooded:apart`, twice | Holders of 100,000 leases were in doubt. | In the bursts a sequencer waited 20 s for a CPU. The holders do not record when their doubt came. With the second seed on twelve cores in place of four, none was. |
| `restores_from_peers`, three runs of large holders, `upgrade_with_kills` | Not judged. | Their set-up, or the whole run, passed its time limit. |
| `finalize_into_lanes` | Not judged. | The check read a recorder's file before it existed. Mended. |

**Handovers.** With dead proxies, eight were 2.2 to 2.5 s late, and with syncs of 120 ms eight were 2.6 to 3.1 s late, where 5 s and four round trips are allowed.
Under the load, P8a's 100 ms could not be judged on that machine: the median call took over 30 ms, which the check counts as an outage.
`steady` did judge it. Where its waiter saw no outage, no trouble and no dead waiter ahead, a lease passed on after 5 to 30 ms.

**Not covered.** No power cut here loses unsynced data, even on real disks. Records and anchors were not recorded through `accept-loss` or `restore`. etcd's elections, nested transactions and past reads are left to `tests/etcd`, and the C interface to its own tests.

### At da78284c, after the last change of behaviour

Only a rename followed in `src/`. `short` ran once, with seed 690010, in 8 min 38 s on 12 cores. Other work shared them, and the machine's load was 34 to 63.

**16 runs, 2.2 million recorded calls and 15 million operations of the bench: 15 kept, 1 broken, and all judged. There was no wrong answer, second believer or lower token, and no running holder lost a lease.**
Of the promises, 90 were kept, 1 broken, and 197 left to other tests and trials. The lanes' threads used 2.6 to 10.9 s of CPU in each run under load.

- **Broken: `disks_under_load` (P7a's check).** Holders were safe again 5.9 s after the second power cut, where the check allows 5 s. The replicas took 5.2 s from their start to a view, which fits the replay of their logs.
  No document bounds that time, but **this trial has missed it in all six of its runs,** none of them on a quiet machine. Its limit and its load were left as they are.
- **P8a's 100 ms under the load** were judged only for the four handovers in which the waiter saw no outage. Those were at most 11 ms late. The other 52 of the failovers' runs were up to 1.7 s late, within the outages that their waiters saw.
- With dead proxies, handovers were 2.1 to 2.3 s late, and with slow disks 2.9 to 3.3 s.

Just before, at 32876538, three runs had seed 690007. `failovers_under_load:apart` was kept. `disks_under_load` had no service for 13 s after a power cut.
`large_holders_flooded:apart` broke for the third time in three judged runs on four cores, and this time small holders lapsed too. It is not in `short`, and **has held only on twelve cores.** Whether four quiet cores are enough is open.

A sequencer's wait for a CPU includes the time that it yields while it spins. It was over 2 s even in the calmest faults, so the waits in the table above show starvation only by how far they exceed that.

The older trials outside `short`, the upgrades and both audits were not repeated at this commit.
