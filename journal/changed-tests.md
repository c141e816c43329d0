# The tests that changed after 02c6d6f, checked by someone else

A fault test's limits, timing and workload may change only if the test was wrong. A reviewer who wrote none of these changes read them at 898043f.
A "new" test did not exist at 02c6d6f, and is compared with its first version. Where a row says "undone", the reviewer ran drawn fleets without the allowance.

| change | verdict | does it hide a defect? |
|---|---|---|
| bench: `live_leases_lost` goes by the call of release | **weaker** | **It can miss a lost lease.** A lease of 1 s expires in an outage. Its holder calls release during the outage, and hears "gone" 10 ms after the outage ends. A test of that history counted 0, because the wait in the outage excuses the loss. Holders that keep renewing still show such a bug. |
| bench: `late_expiry` excuses time while due renewals are late | **weaker** | **It can miss a lease that lasts too long.** In a test, about 70 renewals waited 5 s each while 900 took 5 ms, and a lease of 1 s was held at 8.5 s with no violation. Rule 5 would not slow lease time there. `expiry_lag_p99_ms` excuses nothing, but fails no run. |
| `frontend-half-cut-off` is at most 60% busy, and not 80% | **weaker**, though its bounds went from 2 s and 2 datagrams to 1 s and 1.5 | **Yes:** [a busy frontend has two states](simulated-fleet.md#a-busy-frontend-has-two-states), and beliefs lapsed at 80%. The docs state the limit, and no test covers it. |
| call floods are 3/5 as large | **weaker** than its first version; 1.6 times the flood of 02c6d6f | Perhaps the same defect. Undone, 2 of 226 fleets took 2.65 and 3.1 s to be normal. Both were 80% busy. No belief lapsed. |
| `brief-outage` is normal 2 s after its length, and not 1 s | **weaker** | Undone, 2 of 80 miss by under 0.1 s. Replicas now take time to replay, so the old bound does not carry over. |
| 3 more datagrams for each runner in `proxies-paused` and `brief-outage` | **weaker** than 1.5 a call | The bound of 1.5 is not met: undone, 10 of 24 `proxies-paused` fleets fail, at up to 2.02. An outage had a bound of 2 at 02c6d6f. |
| a client that changes frontend is excused 40 ms and 3 datagrams | **weaker**, beside a bound that went from 1 s to 0.5 s | No: that is the cost of rule 6. Undone, 1 of 60 lost frontends or sequencers takes 0.6 s. |
| `starved-replicas` may hand over 8 s late, under 1,000 runners | new; **weaker** | The check can hardly fail in any drawn fleet, and 134 of 300 take over 1 s, and up to 7.4 s. Only the fleet of 1,000 checks this, at 0.23 s. |
| `starved-replicas` is normal in 5 s, and not 1 s | new; **weaker** | The bound of 1 s is not met: 1.05 to 1.25 s in at least four of six fleets of 1,000, and at worst 1.9 s in 325 drawn ones. |
| a flooder may draw two more datagrams for each round of stamps | new; **weaker** | Loose for floods of calls in a small fleet. A flood of copies is held to 1.5. |
| received datagrams: 1.5, then one more than were sent, and no bound if calls may time out | new; **weaker** | The exemption was needless in the three overloads, and is **now removed** there: over 450 fleets pass. |
| "proxies die" is normal in 1.5 s, and not 1 s | new; **weaker** | No. The worst of 128 took 0.9 s, but an idle runner may notice only after 1 s, so the allowance stays. |
| `hiccups-on-loopback` is 10% busy | new; **weaker** | Little. Undone, 3 of 340 miss the p99, at 28 to 36 ms. `hiccups` keeps the busy machines. |
| calm p99 at 4 times p50, plus a small fleet's longer repair | new; **weaker** than its first 3 | No. At 02c6d6f the only bound was 50 ms. "Normal" now also accepts twice the calm p99. |
| the fleets' other bounds: 0.5 s, 1 s, 1.5 datagrams, no needless view | stricter | `burst-3` takes 1.1 s with 28,000 runners, which no test runs. |
| `ClientsStayAndSendFewCopiesDuringAFailover` | **weaker** | No, but it records a regression: no copies then, and one call in three now. The limit is three in four. |
| `ASequencerWhoseLargeAnswersToFrontendsAreLostIsReplaced` | **weaker** in one check, stricter in three | No. The proxy need not leave service in 200 ms. The call must succeed in 2 s, after exactly one replacement. |
| the other five rows of [weaker behaviour](flow-control-tests.md#the-behaviour-is-weaker-than-it-was) | **weaker** | Each follows a mechanism that was removed. Of these the reviewer read only the change to `Connection`. |
| "equally slow disks" begins when no follower is ahead | **weaker**, slightly | It omits one needless failover in 1,000 trials, which no replica could tell from a right one. |
| "slow majority" has 80 writes, and not 10 s | **weaker** at four timeouts (up to 19.2 s), stricter at five (down to 4 s) | No. The bound is derived, and a wait for ever still fails. |
| 28 tests of real processes have `failure_timeout = 1s` and `NoFailover` | **weaker** in timing, stricter in checks | They no longer run at the shipped 50 ms. So only the simulator shows that maintenance causes no failover at that timeout. |
| the storms' smallest backlog is 256, and not 32 | as strict | A host may fill as little as an eighth. Lists go at once again, and `lasting_fault` no longer waits, which are both stricter. |
| `Gaps.ARequestThatBecameANoOp…`, `APrincipalsRateHoldsAcrossAllFrontends`, `rig.h` | as strict | The first still wants exactly one resend. The second's flood is half Gets. The rig reports an empty socket as the server does. |
| `Forwarding.UrgentCallsAreLate…` | new; as strict | They follow changes of rule 5. The one of a frontend that is behind accepted 150 to 450 ms, and **now accepts 280 to 320**. |
| `AProxyWhoseLargeDatagramsAreLost…` | stricter | Every client must leave, and none may return. |
| audit: an inflicted outage counts in full for P8 | new; **weaker** | Perhaps. A handover may be 10 s late while the proxies are down and the sequencers serve. The 728 ms that led to it were not traced. The older faults get no such excuse. |
| audit: three faults run only by name | new; **weaker** | They are known failures: two expire leases, and one delays handovers. The guarantees exclude them, so P7 and P8 promise less than "whatever another runner sends". |
| `make audit` has one steady round, and not two | **weaker** in samples | No. Each older fault strikes half as often, and a round has about twice as many faults. |
| audit: the scaled cluster, bursts of six times, 3,616 leases, an urgent probe | stricter | A flood must now be refused in part, and excuses no delay. The urgent window has its full size, and 512 slots in flight are not audited. |

Since this check, `live_leases_lost` no longer counts an outage as a release's wait, and that history is a test. [More was made strict later](#made-strict-again).
The tests of `vouch` went with that command; their [successors](remedies.md) were not compared with them.

## The changes from 53b1f20 to 9399a9c, and d39f960

Another reviewer, who wrote none of these, read them at 9399a9c and did not run them.

| change | verdict | does it hide a defect? |
|---|---|---|
| `Failover.WithTwentyThousand…` begins each client's calls in one turn of its thread | as strict | No. The counts, faults and checks are the same. It now calls the client below the public `acquire`, so it no longer covers that layer. |
| `Bench.FindsNoViolation…` accepts lost leases | **weaker** | **It could.** Its TTLs of at most 1.5 s are outside P7, so the old check asked for more than is promised. But now any number may be lost. TTLs of 3 s, with none lost, would be as strict. |
| `Access.PrincipalsOutlive…` and `FullWals.AllReplicasRestart…` allow the reason `startup` | **weaker**, slightly | No. A restart of all replicas begins a session on purpose, to raise the tokens. These tests do not count how many begin. |
| `SlowLeader.StaysAfterEveryReplicaWasPaused` pauses for 2 s, and a new test for 5 s | **weaker** at 5 s | No, but it records a cost: since bc4dd0b a pause of over 3 s takes one view and one session, where it took none. Any other still fails. Both tests offer 10,000 reads during the pause. |
| the simulator's `NoFailover` allows one session for a planned `startup` | as strict | No. Only that new test plans one. |
| a short sweep goes on until it has run every fleet scenario | as strict | No. It only adds seeds, whose violations count, and every probe must still fire. |
| three `Replying.*` tests send their copy after 5 ms | as strict, for a new rule | No. They expect the same, and a new test wants no reply at 2 ms. None pins the 10 ms of `least_deferred` more closely than from 4 to 10 ms. |
| bench: a release's wait begins when the outage ends | stricter | No. It can only count more lost leases. `late_expiry` is still to mend. |
| d39f960: a write from before an accepted loss may report its old token | as strict for the tokens that callers get | No. The excuse is now the write's exact saved result, and not any early slot. A grant that the library returns unused while it waits on is no longer checked after a loss. |

## Made strict again

[The next section](#the-changes-after-914fe5b) has another reviewer's verdicts on these.

| check | now | what it catches |
|---|---|---|
| bench: `late_expiry` | It excuses time only while about half of the holders wait. | A doctored history in which a third of the holders wait 5 s each. The old rule passed it. |
| `Bench.FindsNoViolation…` | Whoever renews has a TTL of 3 s or more, and no lease may be lost. Clients that never renew keep leases expiring. | The planted bug `swallowed` loses over 100 leases there, with no violation. The old test accepted that result. |
| call floods | They begin at their first version's size, and shrink only if a machine cannot carry them. | |
| received datagrams | The bound holds in every outage but `outage-60s`. | |
| `lasting-overload`, `back-pressure` | Normal in 2 s, and not 5 s. No call may time out. | |
| `slow-proxy` | Normal in 1 s, and not 2 s. | A sequencer that averages ten times as many round trips fails 9 of 12 fleets, at 1.15 to 1.3 s. |
| `large-datagrams-lost`, `proxies-paused`, `brief-outage` | Normal in 0.5 s, 0.5 s, and 1.5 s more than the outage; they were 1, 5 and 2 s. One of 30 `proxies-paused` fleets then took 0.55 s, and that bound became 1 s, as wherever calls pile up. | |
| handovers after an outage | Late by its length and 2 s, and not 5 s. | |

The planted bug `swallowed` now garbles its answers, where it gave none. Since 0da092f a frontend that gets no answers often slows lease time, so in 3 of 10 runs
the bug lost too few leases for its test, which is unchanged.

Two checks became weaker, because rule 5 now slows lease time whenever most proxies are down. `late_expiry` excuses that time if the bench itself struck them,
and `16-of-16-proxies-die` lets a handover be 30 s late. [The fleets' other exceptions](simulated-fleet.md#why-some-bounds-have-exceptions) stay.

## The changes after 914fe5b

A third reviewer, who wrote none of these, read them at 3aecaf5. The numbers are from that reviewer's own runs.

| change | verdict | is it justified, and does it hide a defect? |
|---|---|---|
| `16-of-16-proxies-die` may hand over 30 s late, and not 1 s | **weaker** | Justified: rule 5 changed, and the guarantees say so. It records a real regression, since handovers now take 28.5 to 28.9 s while every client is served. The bound is tight: with a limit of 32 s in the sequencer, 8 of 8 fleets fail. `32-of-64-proxies-die` keeps 1 s. |
| in both, every job makes a call in the first second | **weaker**, slightly | Justified. It omits a job that first notices the dead proxies after the bound, which takes one search. Undone, 100 of 100 fleets pass. |
| floods begin at a third of the spare budget, and shrink until no machine is over 95% busy | stricter in most fleets | Justified. Of 120 drawn floods, 117 were 1.07 to 1.67 times as large as before, and 3 were 0.85 times. But the system under test now sizes its own flood, down to 1%: a frontend that sent more datagrams would get a smaller flood. The bound on replies catches only a part of that. |
| bench: `late_expiry` excuses the time in which the run keeps most proxies down | **weaker** | Justified by rule 5, and limited to 30 s. It checks nothing during the fault in `proxies-killed` and `proxies-paused`. It also excuses `stop`, and a `cut` from any server, whether or not rule 5 applies. No shipped workload does those to most proxies. |
| bench: `late_expiry` weighs the holders that wait against those that are served | stricter | This mends the first review's finding, whose history is now a test. It assumes that a holder renews once a second. |
| `Resumption.TokensMoveUpToTheDateAfterALongOutage…` and `…AfterALongPauseToo` are removed, with one mutant | **weaker** in one case, stricter in another | The timer that they tested is gone. Tokens now grow however soon the old majority returns, which was a known bug. But **a sequencer that keeps running through `accept-loss` can now issue lower tokens after any delay,** where 3 s used to protect. The guarantees state that, and `accept-loss` warns of it. Four stories and two mutants are new. |
| `Resumption.AViewThatReliesOnOldCopies…`, `SlowLeader.StaysAfterEveryReplicaWasPausedForLong`, the careless operator | stricter | The first also runs without a restart of the sequencers, the second allows no view again, and the third restarts sequencers. |
| `LossAttempt` leaves out paused replicas | as strict | A paused replica could not answer the real command either. |
| `Directory.*`: the tests of counted connections are replaced, and `Queueing.TheHeartbeatCounts…` is removed | as strict, for a new rule | The count is gone. One silent proxy of two is now watched for 35 s, and not 1 s. One new test pinned a defect that [the audit found](audit.md#the-repetition-after-rule-5-changed), and went with it in 0a1cf60. |
| `Forwarding.AFrontendThatIsCutOff…` no longer expects `urgent_late` | as strict | The sequencer now reads `in_service` itself, and `Directory.TheClientsOfProxiesThatAreOutOfService…` checks that. |
| in half of the `proxies-killed` fleets, the proxies drain first | stricter in cases | Each way to end a proxy gets half of the seeds. |
| `Forwarding.NoMoreThanTheWindow…` and `Rates.WhatIsQueued…` set `abandon_after` to an hour | as strict | Their clients send no copies, unlike any library. A new test covers the dropping. |
| `starved_replicas` waits for one check of the clocks before it begins | **weaker**, slightly | Justified. A sequencer whose clock the storm had slowed is rightly replaced, and that view was blamed on the trial. |
| `Attacks.AClientsLifeReplayed…` expects the new session's first token | as strict | It is still one exact token. |
| `RealDisk.FailsWhenItsFiles…` became `Tampering.*` | stricter in cases, **weaker** in timing | It has 13 cases for 2, but waits 5 s for 1 s. No test holds the 100 ms that the guarantees name. |
| `Bench.FindsNoViolation…` allows no lost lease, with TTLs of 3 s or more | stricter | This mends the second review's finding. New clients that never renew keep leases expiring in every fault. |
| the fleets' other bounds | stricter | Handovers after an outage have 2 s for 5 s. Five scenarios must be normal sooner, and two of them may no longer time out. `brief-outage` has 0.5 s less. Received datagrams are now bounded in every outage but `outage-60s`. |
| the planted bug `swallowed` sends a garbled answer, and not none | as strict | The bug changed, and the test's checks did not. With no answer the frontends are late, and rule 5 rightly keeps the leases. |
| `slow-standby` may hand over 1.5 s late, and not 1 s, and its latency is no longer checked | new; **weaker** | **It hides a defect.** Its first version failed 6 of 200 fleets, and the test was changed, not the system. A runner can return to the slow standby for 5 s, and any caller there slows lease time. Even so, 1 of 1,300 fleets still failed, at 1.92 s (seed 6392608). The system was then fixed, and the bound is 1 s again: 400 fleets take 0.41 s at most. Latency stays unchecked. |
| `AcceptLoss.*` wait until every disk has recorded a saved write, before they lose the quorum | **weaker**, slightly | Justified. It omits a cluster that is only moments old, whose disks have no saved write to go on from. |
| `AcceptLoss.RefusesADateThatIsBehind…`, `Commands.ANewClusterCanFollow…` | stricter | The first expects three refusals for one, and the second a token above the date. |
| the clients' seal version, `ShortenWait` in `Successor.*`, more drawn settings | as strict, or stricter | They follow the formats. |

`Queueing.TheHeartbeatCountsTheConnections…` went with the heartbeat's count of connections. It also checked that idle connections are forgotten, as `FullFlowTable.*` now does.

## The bench's holders

With [starved servers](flow-control.md#servers-that-are-starved-of-cpu) the bench reported losses that were not the service's. The checker is unchanged. [The next section](#the-changes-after-3aecaf5) has a reviewer's verdicts.

| before | the false report | now |
|---|---|---|
| A holder released a lease whose belief had lapsed. | The release waited behind a backlog, and the lease expired after the release had been called. | The holder renews first. So its lease must now survive the whole stall. |
| A runner gave up after a failed renewal. | The lease expired seconds after the service had recovered. | The runner tries again after 100 ms. |
| A renewal that shared an earlier, unsent request was recorded as never sent. | The lease's later, ordinary expiry counted as a loss. | The shared answer clears that record. |

The first two act only after a lapse or a failure. In four pairs of runs of `peak-loss` with the same seeds, they changed the offered operations by under 0.05%, in both directions.

## The changes after 3aecaf5

A fourth reviewer, who wrote none of these, read them at 9dfb640, and the last four rows at 1b5e2a2. The numbers are from that reviewer's own runs. No test was removed.

| change | verdict | is it justified, and does it hide a defect? |
|---|---|---|
| bench: a runner retries a failed renewal after 100 ms | **weaker** | Justified: automatic renewal retries too, and P7 is about holders that go on renewing. One failed renewal no longer costs a lease, but it still counts as a failed operation. The tests of the planted bugs still pass. |
| bench: a holder renews a lapsed lease before it releases it | stricter | Justified. The lease must survive for longer, and the lapse still counts. A timed release waits only if the holder renews automatically. |
| bench: an answered renewal clears the record of an unsent one | as strict in the shipped workloads | Justified. It could also clear the record of an automatic renewal that began later, and so miss a loss. That needs both kinds of renewal on one lease, which no shipped workload has. |
| `slow-standby` hands over within 1 s again | stricter | 300 drawn fleets took 0.41 s at most. But **its unchecked latency hid a defect:** a holder that comes back to the standby for 5 s could lose its leases. [The audit](audit.md#the-repetition-after-the-last-fixes) has the numbers. |
| `proxies-paused` is normal in 1 s, and not 0.5 s | **weaker**; it was 5 s before that | Justified only by analogy: other scenarios in which calls pile up have 1 s. The bound was changed after one fleet took 0.55 s, and no cause is recorded. 180 fresh fleets took 0.05 s at most, so that fleet was an outlier. |
| `AcceptLoss.*` wait until every disk has recorded a saved write (3aecaf5 itself) | **weaker**, slightly | Justified, as the third reviewer found. Only the setup waits, and no expectation changed. |
| the fixture of `service_clock_test` takes only an hour for a pause | as strict for the old rules | Justified: those tests jump the clock without the turns that a sequencer makes. A new test covers the skipping of a pause, but **none covers its use.** With an hour in `Stamper` too, no further test of `nopaxos_test` or `sim_test` failed; the sweeps were not run. |
| `WithoutProxies.AStandbyThatIsFarAway…`, `Directory.FrontendsAreCutOff…` | stricter | They keep their checks and add three. Both fail with the directory of 3aecaf5. |
| two `Diagnosing.*` tests expect "RESTART NO SERVER" | as strict | The advice now covers the replicas too. |
| new: three in `Diagnosing.*`, and one each in `AcceptLoss.*`, `Commands.*`, `Disks.*` and `KeyFile.*` | stricter | These were only read. |
| audit: five more faults, and a record of slow syncs | stricter | No check changed, and a slow sync excuses nothing. |
| `slow-standby` sends the largest holder to the standby, whose link may take 280 ms | stricter | It now forces the defect above, which one seed had met by chance. 330 fresh fleets pass. |
| `Disks.OnesThatInitMadeUnseen…` removes the markers before `init` | stricter | It first expects the new refusal. It then does what a reboot does, and keeps its old checks. |
| `Api.ARenewalIsRefusedWhileATransfer…` keeps its first lease | as strict | Justified. That lease's release could hold back the transfer, which is the test's subject. No expectation changed. |
| new: a scenario of rule 7 for the three libraries, and `Commands.APredecessorThatLacks…` | stricter | These were only read. The scenario pins the second to a millisecond. |

## The changes after 159b9e2

A fifth reviewer, who wrote none of these, read them at 3ffc7a6 and did not run them. Tests that were only added are left out.

| change | verdict | is it justified, and does it hide a defect? |
|---|---|---|
| both `Sweep.CallsEndInTimeThough…` are replaced by stories | **weaker** in seeds | The stories force one of the cases. But the six seeds also failed on any other violation, and two had been standstills. |
| audit: only measured outages excuse a late handover | stricter, but **weaker** where proxies fail | There, a delay of 1.8 s more than the fault is now a known issue, and fails no run. Its forgery went from 1,101 to 2,901 ms. |
| trials: `passesOnInTime` allows 100 ms and the measured outage, and not 4 s | stricter, but **weaker** in a long stall | Nothing but the wait of 40 s bounds the outage that is excused. |
| `wait-healthy` first sleeps for a second, and `standby_*` still give it 3 s | **weaker** in timing, stricter in cases | It has 2 s to approve wrongly, and had 3. It is now also tried just after the fault. `healthyMeansSpare` has 4 s, and is as strict. |
| `GangCounts.OneThatPassesToAnotherPrincipalAndBack…` waits 2 ms after each adoption | **weaker** in timing, stricter in its limit | The case that failed asked for the next gang at once. No test does now. |
| `DeferredChanges.AMembersTransferHasItsDate…` has 40 members, and not one | stricter in cases, **weaker** in one check | It checks each tenure's length and the last date, but no longer the date that was wrong. A missing tenure would pass. |
| `outdated_files.py proxies` wants an index to be reused | as strict, for a new rule | It records a regression: a removed proxy that had moved now runs on, and `moved-proxy` is expected to fail. |
| the dead donor's first story, and its 550 leases, are back | stricter; one check is **weaker** than at first | Six more calls may show that it is no standstill, and not two. |
| `Job.DoesNotStartUnderALeaseThatArrivesInDoubt` expects exit 4, and not 3 | as strict | Justified. The service made a grant, and 3 means that nothing was done (D22). The code is still exact, and the job must still not start. |
| `Client.AReleaseThatCouldNotBeSent…` keeps its guests busy | as strict, for a new rule | The expectations are the same. |
| Go's crowd is now two tests | stricter | The old case must pass. The one that is expected to fail still passes in silence if its bug does not show. |
| bench: `known_late_expiries`; the fleets' `keeps_p8a` | as strict, and stricter | The old bounds stay. The count fails no run, and twenty scenarios are expected to miss P8a. |
| the mirror's 1 s, the p99 of 20 ms, seed 45 of `Stranded.*`, the offer of `accept-loss`, an older cluster in `LeaseTime.CountsATenth…` | stricter | Each restores a check or a case. The failure timeout of 1 s in tests of real processes is not restored. |
| the other expected failures that must now pass; scripts, trials and `GrowingFile.*` fail if their known issue is gone | stricter | Only a script or a trial that is expected to fail is run again. |
| `Relayed.AReceiptTells…` fails its preemption by a condition | as strict, for a new rule | A replaced victim no longer fails it, as a new test shows. The receipt's checks are the same. |
| `test_a_stopped_loop_wins_no_lease` lets the turn end before its rival asks | as strict | It is still expected to fail, and the rival no longer races the turn. |
| simulator: a save ends an outage after one loss of a large call, and not only after its second stamp | **weaker**, slightly | [Justified](bugs/two-false-alarms-of-the-simulator.md): slots must still be saved, and the bound is still 100 ms. The loss is not forgotten when its session ends. |
| simulator: an adoption gives its new secret to the adopter's own seats | **weaker**, slightly | Justified by the rule for keep-alives. A renewal by any other client's seat still fails. |

## Put back after that reading

These undo some of the rows above that say "weaker". Their author wrote this table, and [the next section](#the-changes-after-4ef3729d-and-the-rest-since-3615f92) has a reader's verdicts.

| test | now | result |
|---|---|---|
| tests of real processes with `failure_timeout = 1s` | 43 run again at the shipped 50 ms. | They pass. 16 count as skipped after a chance failover, and [two are not put back](bugs/tests-left-the-shipped-timeout.md). |
| the overload model | Its two tests are stories again, and one has 30 seeds. | Those seeds pass. The other test fails, which is [a bug](bugs/a-full-network-stays-full.md). |
| the six slow seeds in `Sweep.*` | Five must keep every promise. All six had been allowed a slow call in silence. | Seed 940004567 is still slow, and is expected to fail. |
| `RateOfOneHolder.ItsOwnLongWrites…` | It is three tests, of up to ten seeds each, so a fix at one version shows. | Plain renewals are expected to fail at both versions: 13 and 18 of 20 seeds lose a lease. With keep-alives none does. |
| audit: proxies' faults | `faultsBoundTheDelay` has the old bound, with nothing beyond the fault's length, and its forgery of 1,101 ms. | Real runs break it by 0.4 to 0.8 s, so it is expected to fail. `leasesPassOn` still fails a run at 1.8 s. |
| `GangCounts.OneThatPassesToAnotherPrincipalAndBack…` | It is the first story again, with no wait and no reload. The later one stays, under a new name. | It passes. |
| `DeferredChanges.AMembersTransferHasItsDate…` | It is the first story again. The later one stays, under a new name. | The tenure is no longer misdated, but is [missing from the trail](bugs/members-lagged-behind-their-gang.md#still-open). It is expected to fail. |
| the dead donor's check for a standstill | Two calls, and not six. | It passes. |
| simulator: the loss of a large call | It is forgotten when its session ends. | Seeds 1 to 6,000 pass. |
| Go's crowd that never asks | It fails if the lease stays safe. So that chance cannot fail it, it waits up to 2 minutes for the lapse, and not 5 s. | The lease lapsed after 3 s in 45 runs of 45. |
| `room_test.py`: a backup's memory | GNU `time` starts the command. Its peak had included the test's own, of over 20 MB, and an idle command has 9. | It passes. |
| `holders_test.py`: a killed reader | The first story, which kills only a `cat`, is back as two tests. The later one has its 30 s again. | The waiter's passes. The holder's is [expected to fail](bugs/a-holder-behind-head.md), and waits 5 s. |

Two rows above had been mended already. `standby_*` give `wait-healthy` 4 s, and `passesOnInTime` allows 4 s at most.

**Still more lenient than P8a:** the sweep's small fleets have only the old ceilings, and the bench has a slack of 1 s and [a count that fails no run](bugs/checks-excused-late-handovers.md).

## The changes after 4ef3729d, and the rest since 3615f92

An independent reader, who wrote none of these, read every hunk that takes a line from a test or a checker since 3615f92, up to 71e0a2be. No test file of 3615f92 was deleted.
The numbers are from that reader's runs of the simulator. Everything else was only read.

### From 3b772c74 on

| change | verdict | is it justified, and does it hide a defect? |
|---|---|---|
| `NeededDisk.ADeadDonorsSnapshotThatIsOnlyJustWritten…` waits for the fetch before the donor dies | **weaker** in timing | The timing was changed after seed 3 failed. The delay is real, and is not hidden: `…IsBegunOnlyOnceItIsNeeded…` is expected to fail, and since 99890ffc also runs the unchanged story with its seeds. Seeds whose fetch has begun keep the old timing and bound. |
| `Disks.BytesThatAreOverwrittenUnder…` and `Disks.AHeaderThatIsOverwritten…` must pass, and wait for the scrub before the restart | stricter in checks, **weaker** in timing | They restarted after 2 s, and now allow each replica 60 s. A restart before the scrub still loses writes. The known issue says so, but its test shows that only for damage during an outage. |
| `Successors.WhatKeepsATicketIsUrgent` and its twin in Go are removed | stricter in cases, **weaker** in one | They pinned a mechanism that cost other holders their leases. Four stories now check that the rival stays out. The fifth, with two adoptions over a tiny rate, is expected to fail, and is a known issue. |
| `crowd_beside_a_holder.py`: `adoptions` must hold, but runs only in `make promises`, like the other three since cfc9a39f | **weaker** in CI | **It could hide one.** Those three left CI after 4 of 40 runs had lapses on a loaded machine, which nobody traced. CI has only the unit tests, such as `…OverARateAdoptersNeverRank…`. |
| `AcceptLoss.IsRefusedBesideASpare…` names the killed spare as destroyed | as strict, for a new rule | The refusal is checked as before. The old last line asserted the bug, and `silent_spare.py` now wants a refusal until the spare is named. |
| the mutant `silence-counts-as-destroyed` | as strict | It still lets an unnamed silent server pass, and names the same test. No mutant does that for a spare. |
| `operators.room` runs under no sanitizer, and measures with GNU `time` | stricter in its measure, **weaker** in builds | Only one of its tests measures memory, but all have left the sanitized build. |
| `test_hangs.py` closes the client at two lines, and not seven | as strict | The thread's wait now has two lines up to its nap. If it made another wait, the test would hang. |
| `RateOfOneHolder.ItsOwnLongWrites…` is three tests | stricter | The check of the set-up that went is also in `Keeper`. |
| `test_a_holder_ends_when_its_reader_is_killed` is expected to fail | honest | It passed at 3615f92, so it records a regression, which the known issue describes. It waits 5 s for 30, and a failed set-up would count as its failure. The waiter's test has the same set-up, and must pass. |
| the `.shipped` runs | stricter | They are additional. In those that need lasting roles a chance failover turns any failure into a skip, and in none does a failover fail the test. |
| audit: `faultsBoundTheDelay`; Go's crowd that never asks | stricter | Both fail if their bug does not show. Both depend on real time, and the audit has no second try. |
| the six slow seeds, the dead donor's two calls, the loss of a large call, the overload model, the two stories of gangs | stricter | Each expected failure checks its set-up, or has a twin that must pass. |
| `outdated_files.py moved-proxy` waits until the removed proxy is unheard; `recoveries.py last-writes-elsewhere` repeats its set-up | as strict | Both are expected to fail, and only their set-ups changed. `last-writes` must now hold. |
| `Scrub.RepeatedDamage…` allows 16 more files, and not 12, in a journal that is bounded to 16, and not 100 | new; **weaker** in one check, stricter in another | Justified: the old bound held only because the scrub stopped after the first damage. It now wants three alarms. |
| `OldBackup.AKeyThatNobodyHas…` and `recoveries.py deposed-leader` are expected to fail again; Go's `yield_test.go` is deleted | honest | Their fixes were undone in 73c32f02, 308129cb and dd40a680, and each bug is a known issue. `…ACrowdThatAsksAboutAnother` shows Go's. |

### From 3615f92 on

| change | verdict | is it justified, and does it hide a defect? |
|---|---|---|
| `mixed_logs_test.cc` | as strict | The dice moved to `dice.h` unchanged. The counts of tags are still 9, 12 and 5 for 0.2.0. |
| `tests/released/build`, `golden/record`, `stored_cluster.py`, `disk_test.cc` | stricter | 0.2.0 has the same commit, flags and checks, and 0.3.0 is added. The `static_assert` on the reasons moved to `version_2`. |
| `gangs_test.cc` | as strict, for a new rule | The fixture moved unchanged. Overlapping gangs are granted in the order of their first steps, and `GangsAtVersion2.*` keeps the old order with the same seed. |
| `Version2Story` follows the latest version | **weaker** for version 2 | Despite its name it now runs at version 3. Version 2 keeps the golden logs of 0.3.0, a sweep of its own and a few stories. |
| `gateways.h` runs the manual's HAProxy, with TLS | stricter in cases | The timeouts are the same. A dead gateway is marked down within 1.25 s, and not 1 s, and its sessions are then closed, so no test has a balancer that leaves them open. |
| `OutageWithManySessions.LargeStampsAreLost` no longer bounds lease time | was **weaker**; now as strict, for a new rule | The old check fails: 39.7 of 40 s count. That is right only if the holder is served, but the test let its beliefs lapse. **It now allows no lapse,** and 40 fresh runs had none. |
| `…LargeResultsAreLost` likewise | **weaker** | 32 of 40 s count. With near sites a belief lapses in the test's own run, which the test allows, as it did. No lease is lost, and 40 fresh runs had no lapse. |
| five more stories of lost stamps or results, and `SteadyLoss` | as strict, for a new rule | They keep the 100 ms, and lose the renewals themselves. A lost large call alone is no outage now. |
| `Grace.StandsStillInAnOutage`, `LeaseTime.WithholdsAllTheTimeOfService…` | as strict, for a new rule | The old ones asserted the opposite of N75. The grace is still pinned to a second. |
| simulator: `settled`, results for old clients, a member's deadline | **weaker**, slightly | A refusal of too long a wait may count as `NotExecuted`, and `on_reply` allows that at every version. Both say that nothing was done. The other two comparisons are still exact. |
| upgrades: a released `handover` or `failover` is repeated if it met an election | **weaker**, slightly | Justified, since a release cannot be mended. It takes two exact refusals, and today's command gets no second try. |
| `Planted.*` run with the machine to themselves | **weaker** in load | Their checks are the same. They test the bench, which misses a late expiry while answers are slow. |
| `Successor.TheCredentialThatMarks…BeforeFinalize` is removed | as strict | The frontend now refuses that key. `beside_release_0_2.py suspended-key` must hold, and `old-frontends` is expected to fail. |
| `histories_test.cc`, `lifecycle_test.cc`, `differing_files_test.cc`, `reconfiguration_test.cc`, `who_test.cc` | as strict, or stricter | They follow new refusals and version 3. A founder must wait after a minute, and not a day. |
| `health_test.cc` asks `answer_anybody`, and not the site | as strict | `access_test.py` asks for the same paths over HTTP. |
| `holders_test.py`: a reader closes before the interrupt | stricter | It wants exit 0, and can no longer be skipped. |
| `known.py`, `promises/run`, `judge`, `two_lost_beside_an_old_release.py`, `second_set_test.cc`, `streams_test.cc`, `client_test.cc`, `posix_disk_test.cc`, the bench's recorder | stricter | `old_cluster_key` moved to `keys.py` with the same faults and no excuse. |
| the other mutants, fixtures and lists of tests | as strict | They follow moved code. `late-poll-replaces-a-grant` plants its bug in another place, for the same test. |

## The changes after 8d013286

An independent reader, who wrote none of these, read every hunk that changes or deletes a line of a test, a checker or a mutant. Only the rows that give a result were run.

### Made strict again

| change | what still needed it | now |
|---|---|---|
| `golden/reports_test.cc` went with 0.2.0's encoding | It alone pinned the phases, events and latency buckets, which today's reports give by number. | `Golden.TheNumbersInReports` has those lines of the same golden file. |
| the client's tests no longer run a second time without keep-alives | The library still renews one by one beyond 256 leases, if a principal has no room for groups. | `SendWindow.BusyAnswersCostNoLeaseThatIsRenewedAlone` passes. **With the longest answers, leases lapse at a round trip of 25 ms,** where the deleted mode lapsed only at 40 ms. That is an expected failure again. |
| `LargeHolder.*` renew through a helper of the tests | They no longer ran the library's own renewals. | One more test does, and none is refused. The order by deadline holds only within a client's queue: with refused groups, the most urgent of 2,001 leases was renewed 1,965th, within the same second. |
| `two_lost_beside_an_old_release.py` is deleted | Old servers are gone, but two empty disks beside three old ones are not. | `Lift.WaitsForTheOperatorIfTwoDisksAreEmpty…` passes. |
| `SessionChange.TwentyThousand…` did not change, but batches became compact | Its requests took fewer slots, so two of five replicas no longer missed any stamp (B11). | Each misses some again, and the story checks that. It passes. |
| the tests of `upgrade finalize` went with versions 1 and 2 | Version 4 needs them (U1). | Its author brought them back, and the sweep must finalize in some seed. |

Compact batches could have left other traps with nothing to catch. So the reader ran 411 stories that trap stamps or large datagrams at versions 3 and 4, and compared which traps sprang. Only that story lost any.

The reader also ran all the client's tests with room for only each client's own groups. Three more failed. One counts plain renewals, and two show a known issue: polls lose turns on a slow path.

### Weaker, and left so

| change | is it justified, and does it hide a defect? |
|---|---|
| CI no longer runs the sweeps, or the tests of real servers, under the address sanitizer | **It could hide one:** a memory error in the code that only real servers run. `make test-long` has them, and nothing runs that by itself. The thread sanitizer still runs real servers. |
| the simulator's plain keepers renew by hand | The load is the same, but no story there runs the library's fall-back. This and the new plans also redraw every pinned seed, so those no longer replay the runs for which they were pinned. |
| `holders_test.py`: three expected failures pass a flag, and one waits 30 s, and not 5 | N36 allows it. Without a flag those cases fail as before, and no test shows that. |
| `test_a_stopped_loop_wins_no_lease` waits for the name | The loop still wins the lease, and keeps it for up to two TTLs. The test shows only that it ends. |
| two expected failures of `DeferredChanges` are gone | `TrailOfAGang.*` check the trail as strictly. A watcher of a member still misses such a holder, and no test shows that. |
| `Scrub.MendsTheHeader…` became a test of the repair | The disk is `lost` until it has repaired itself, which takes no peer. |
| the new sweep of damaged disks was narrowed three times | Each was a failure of progress, and its last part still damages anything. One is a known issue, and another a stated limit. The third allows `trust-disks` after the repaired disks have elected a leader. |
| `LoggedBeforeALoss.*` became `Tails.*` | Stricter in most cases. A cordon whose condition failed, or whose principal a tail revokes, is now held. A revoked principal stays listed, with no key and no rights. |
| `log_tails.py refused-cordon` wants the name cordoned | It pins a breach of B8's letter, which [no rule avoids](bugs/a-cordon-beyond-the-sync-point.md#an-independent-readers-attempt-to-refute-that). |
| `StolenProxyKey.MakesNoPrincipalsKey` is deleted | The defect stays, as a stated limit. New tests check that a retirement ends what the thief made. |
| simulator: a client that borrows a lease reports no belief in its gang | Only one story borrows. The belief was read on the wrong host's clock. |
| seed 9400154 of the lasting faults is expected to fail | It passed at 8d013286, and a call now takes 37 s. Its author traced that to an open bug. Any other violation still fails, but the test cannot tell if only one of its two seeds is mended. |
| seed 940003630 likewise | A call takes 17 s, by an open bug that a story forces. So only three of the five seeds that had to pass at 8d013286 still must. Nobody compared how many fresh seeds are slow before and after, so a regression is not ruled out. |
| `Overload.AFleetSendsLittleMore…` is expected to fail with frontends 95% busy, and not 80% | The workload was changed so that the bug shows again. A control at 60% is new, and must pass. Nothing checks 80% now. |
| the rolls under load were shortened after they met their alarm of 300 s | The machine was overloaded, and the alarm is unchanged. But CI no longer raises a limit or resizes after a roll, only after a power cut, and the fleet's roll has no bound of 2 s. Mixed clusters get operators' commands in one roll of three. No trial under load begins at 0.2.0. |
| `OverloadedFrontend.KeepsHoldersSafe…` and `UrgentFlood.OfSeveralHosts…` keep one bound each only at version 3 | Honest: both versions miss it at other seeds, and each is now a known issue. But at the version that ships, nothing bounds that p99, and the rate may be 15% over. |
| `beside_release_0_4.py old-commands` runs before `finalize` | That is as long as those commands are promised. `finalized` still runs two of them afterwards. |

### As strict, or their subject is gone

| change | verdict |
|---|---|
| tests of the record of the longest TTL, of `cluster.key.revoked`, and of the waits' lengths | Gone with those files. The successors are stricter: they look for a second holder, or a revived key. Fixtures now give `shorten-wait` the true TTL, and `IsNotShortenedBelowTheLapse…` still checks the 10 s. |
| `Restoring.ThatFailsBetweenItsKeys…`, and the keys' match in `OneOfSeveralRestoresSucceeds` | `restore` writes no client key. |
| tests of 0.2.0's clients, commands and frontends, `PreVotes.*`, `ReadBeforeFinalize.*`, and two mutants | Their code is gone. The other mutants plant the same bugs in moved code. |
| Go's three tests of polls over a rate, and its quarters of a group | Gone with that pacing. So few waits always have a group. |
| the lease machine's stories run at version 3 | Stricter for what ships. Five assert version 3's rule in place of version 1's, which the golden logs still pin. |
| the simulator's checkers | Stricter: two excuses for old versions are gone, and nothing may be saved before the lift. |
| `Reconfiguration.*` change a limit, `Servers.AReplicaWithOtherLimits…`, `Streaming.GoesOnAtThePace…`, `Protocol.ARealGate…` | As strict, for a new rule. |
| `beside_release_0_2.py` and `_0_3.py` became `_0_4.py` and `lift_beside_old_servers.py` | Every case whose subject exists is there, with the same checks. `ended-keys` no longer loses its writes, since no earlier `accept-loss` is obeyed. `first-start` goes back only if the cluster began at the old version. |
| `silent_spare.py` grants no right before its kill; `ReportSizes` counts no old clients | As strict. No check used the right, and this release's reports have no such count. |
| `test_jobs.py`'s stalled loop became `test_pools.py` | Stricter: it has a real rival, and must pass. |
| `tests/run-queue` passes a kind that has no tests | An empty suite still fails. |
| `OutageOfFullBatches.*`, and every trap of results | Stricter. The old sizes stay at version 3, and version 4 has its own. |
| `ReadInAGroupOfThree.IsNotRunOnADeposed…` traps reads to the other follower | As strict. That only makes the read reach the deposed leader, as the story meant. |
| simulator: the lift is checked after a turn, and not at each save | As strict for a saved state. A Sync to a laggard names only a prefix. Stamps are still checked at once. |
| `spares.py can-roll-back`; the trials' `oldClientIsTold`; `keep_alives_begin` | Gone with 0.3.0's note, 0.2.0's clients and version 1. |
| `burst-3` must hand over in time | Stricter, but only by the luck of its two seeds: seed 3 is late. Likewise `slow-standby` passes, though 9 of 16 seeds are late. Two new stories force that bug, each with a control. |
| the tests of flow control, and of the load generator | The credit window was undone, and left those tests as they were. The generator's tests only grew. |

## The changes after 6f2bc042

An independent reader, who wrote none of these, read each hunk that changes or deletes a check, and did not run the simulator.

### Weaker

| change | verdict |
|---|---|
| `LeaseTime.RunsThoughOneLargeCall…` allows 3 s beyond the outages and 10 s in all, where it allowed 5 s | It fits P8a, which counts only time in which calls get through, and P5d forbids a clock that runs in those outages. But **0.4.0 passed the old bound,** so waiters are worse off. The cluster causes the outages itself, by needless elections, and the excuse grows with them: only the 10 s bounds those. Before `finalize` the same story is now a known issue. |
| `InTrouble…/large_stamps_lost` allows 6.5 s, and not 5 | The same cause. The excuse is a fixed 1.5 s. By its author's measurement the outages last longer, so the test is still stricter than P8a. |
| `…BeforeFinalizeToo/all_stranded` expects holders to be lost after 50 s | Justified. They reach no frontend, so they are outside A5, and 0.4.0 also waited for 30 s. leases.md says so. A new story of 25 s loses none, and version 4 still loses none in 50 s. Nothing pins the limit between 25 and 50 s from the holders' side. |
| `Doubting.OnlyRepeatedStalls…` wants 200 ms of doubt, and not 290 | Justified: a searching client tries that often. The margin for its round trip went from 100 ms to 10. Two new stories of a flapping link lose no holder, but neither has distant clients. |
| P5d's invariant also excuses a slow write of the journal's next file | Slightly weaker than its first strict form, and far stricter than the 2 s that it allowed in every outage. It excuses an outage whenever any one disk was slow, though a quorum of others was not. |
| `BehindABacklog.OverARateAdoptersNeverRank…` runs for 29 s, and not 25 | Its count of 800 calls only shows that all have polled. The check that none is urgent now has longer to fail. |
| `SlowLeader.StaysThoughItsStateMachinePauses…` and `Backpressure.WalsFullOfUncommitted…` raise `frontend_window` | Their checks are the same, and the default credit no longer lets an idle frontend build those states. So they now test a tuned cluster. |
| `Queueing.AHostsShareHolds…` and `ALargeHostKeepsItsRate…` have other neighbours | The rule changed: a host may have as much in flight as all others together. New tests pin that, and hold a flood to the old share. |
| `Sweep.TheSeedWhoseSequencerNeedsAVerySlowDisk…` no longer expects its seed to fail | Justified: a story forces that known issue. Any other violation still fails, but the seed may now have a slow call of any cause, and nobody is told when it stops having one. |
| the simulator's check of tokens passes over zeros in a `GrantedAll` | Needed for a count. It would also pass over a zero in a plain `acquire_all`. |

### As strict, or stricter

| change | verdict |
|---|---|
| `slow-standby`, `burst-3` and `flood-of-calls` have no excuse | Stricter, but `slow-standby` passes by its two seeds: 10 of 16 are late, which is a known issue. |
| the known issues of `syncs_of_1_s`, cut-off replicas, dead proxies before `finalize`, three `BehindABacklog` stories and `loss-beside-a-removed-replica` must now hold | Stricter. |
| `ProxyOutage.AWaiterWhoseProxyIsCutOff…`, `http_adopter_in_a_crowd.py` | Stricter. Each old case began to pass, at least at times, so more cases show the bug that remains. |
| `Waiting.AWaiterIsReminded…`, the model, `LeaseTime.FromVersion4WaitsTwoSeconds…` | As strict, for a new rule. Each has a new case for the old situation. |
| `Bounds.GetCountsAllSharers…`, a new space's `earliest`, the replay in `scenarios.txt` | As strict: each is still one exact value. |
| `MembersAfterALoss.ASilentReplica…` is deleted | Its function is gone. Two cases of `repairs.py` check the same on real processes, with fewer conditions. |
| `ClusterRecords.AnAcceptedLossFromARunningLeader…` | Stricter: the record must have the old value, where a file had to. |
| `OverloadedGroup.CompletesABurst…` sends a `SetValue`; Go's `TestAnAdoptersPollLeadsABacklog` an `Acquire` | As strict. Their old requests now pass a backlog, so they no longer made the case. |
| the etcd front's tests wait until a paused process has stopped | As strict. `TestTheLockServiceWithdrawsNoKey…` had failed twice in 22 runs with an expired session. That is the safe outcome when the front withdraws while a predecessor exists. |
| workloads, the ledger and the fuzzer draw anchors and counts; five mutants are ported | As strict. Fixed seeds now take other courses, so one that once showed a bug may no longer reach it. |

### Changed after all of these were merged

The reader of these did not write them, but for the last.

| change | verdict |
|---|---|
| `brief-outage` also allows 1.5 s beyond the outage that clients saw | Weaker. The old bound left out the replay of the logs, and 4 of 36 seeds missed it before these changes too. The new one is still far within P8a. |
| `Resending.ALoneClient…` pools eight seeds under the same 10 ms | Slightly weaker. Seed 0 alone gives 10.16 ms. The mean of 16 seeds went from 9.59 to 9.66, and the test no longer sees a rise of that size. |
| `Following.TheShellShowsExpiries…` expects `unrenewed_ms` | As strict, for a new field. |
| A plan with ballast draws no `acquire_all` with a count | As strict: such stories have their earlier workload again. With the new call, `NeededDisk.ADeadDonorsSnapshotWithALongHistory…` took over 30 s in a quarter of its seeds. Without it, 40 seeds take up to 30 s, as at dab2c4a1. We take the cause to be a larger snapshot, and did not measure that. |
| The simulator no longer counts as waiting a gang that may not wait, once an earlier claim has come to one of its names | The checker was wrong. Such a gang is refused at that moment, and hears so only at its next step. In seed 85 of `damaged disks` it sent none, and a rightful grant counted as passing it. Gangs that may wait are judged as before. |
| `http_adopter_in_a_crowd.py` is skipped when its known bug does not show | Weaker: it no longer reports that the bug is gone. Six of nine adoptions failed in earlier runs, and none of nine at fdd21c2e on a calm machine. We did not trace why. The next run of the same build showed the bug again. A failed adoption is judged as before. It needs a story in simulated time. |
| `GrowingFile.ThatIsASpareSegment…` becomes `SpareSegment.ThatIsTruncatedJustBeforeAWrite…` | The old test punched a hole, to stand for a truncation between a check and its write. Such a truncation now leaves no hole, so the new test makes the truncation itself, inside `pwrite`, in four sizes. A hole that somebody punches in a spare's zeros still goes unnoticed; D31 does not cover that. No second reader saw this. |
| `test_it_serves_while_its_leader_is_at_an_address…` also gives its file another version of the members | The same assertions. A wrong address alone no longer hides the leader, since `status` asks the servers. With other members it cannot use their answer, so it again sees no leader. A new test covers the wrong address alone. No second reader saw this. |
| The image of `tests/durability` keeps the files that it has recorded open | As strict. It went by inode numbers, so a new spare segment could get a deleted copy's contents, and `PowerCut.SparesEvery…` failed in 1 of 3,370 runs on a busy machine. The real file held only zeros. No second reader saw this. |

## A second reading of the last changes before 0.5.0

By a reader who wrote none of them: each hunk after 9f0c80d8 that changes or deletes a line of a test, in a031e3dc, 612f518e and 3cbb2423. None was run for this.

| change | verdict |
|---|---|
| `make test-all` no longer runs the simulator's long sweeps, or its stories under the address sanitizer | **Weaker.** They are in `make test-long`, which nothing runs by itself. CI keeps the stories, fresh seeds and the sanitized unit tests. |
| the simulator does not compare the state of a replica that is rebuilding | Slightly weaker, and justified, since that state serves nothing. A wrong state that is discarded before it is in step now goes unseen. |
| the checker ignores another client's `Cancel`, and counts a wait that a retry begins | Stricter: such a gang still counts as waiting, so nobody may pass it. |
| `SpareSegment.ThatIsTruncatedJustBeforeAWrite…` | Stricter: it must pass, and truncates at the very moment, by four amounts. A hole that another program punches is no longer tried, and would still go unnoticed. |
| the durable image keeps its files open | As strict. It only stops a new file from inheriting a deleted one's contents. |
| `test_it_serves_while_its_leader_is_at_an_address…` | As strict: the same assertions, on a file that still hides the leader. |
| `UrgentFlood.BesideOrdinaryCallsIsNeverATenthOver…` | Its bound is stricter, and must hold. It runs 10 seeds at each version, where the expected failure searched 60. |
| `LeaseTime.RunsBeforeFinalize…`, two `Standstill` stories, `Leftovers.AnEvictedClientsSearch…`, `http_adopter_in_a_crowd.py`, `old-address`, `new-address-alone` | Stricter: each was an expected failure, and must now hold within the same bound. |
| `BehindABacklog.OverATinyRateOneOfTwo…` | It was an expected failure. Its story against the real frontend was not read. |
| the layout's includes, the manual's tests, the installs, the runner of `make promises` | They only moved or grew. |

## A second reading of the changes up to 9f0c80d8, and of the files that lost most lines

By a reader who wrote none of them, at 9f0c80d8. These verdicts come from reading; only the restored test was run.

| change | verdict |
|---|---|
| A plan with ballast draws no `acquire_all` with a count | As strict as before that call existed. But the workload was changed after a test failed, and the cause is still a guess. The rule is also wider than its reason: one in ten of the sweep's seeds has ballast, and so never meets a count. |
| `Following.TheShellShowsExpiries…` | Stricter. Both lines are still compared whole, and `unrenewed_ms` must be at least the TTL. Nothing bounds it from above. |
| the checker's rule for gangs that may not wait | Right. `Lines` ends such a gang when a name is taken back from it. A gang that has ever asked to wait is judged as before, and a refusal still needs somebody in its way. |
| `http_adopter_in_a_crowd.py` is skipped if the race does not show | Weaker, as its author says. |
| `successor_test.cc`: `RefusesEveryKeyUntilItIsConfirmed…` ran only from a log of version 1 | **A check was lost.** No unit test had two losses in a row, or a key in its grace, at the version that ships. `RefusesEveryKeyThroughTwoLosses…` restores it, and passes. The other lost lines are in `Tails.*`, and those of `restore` follow a stricter rule. |
| `faults/recoveries.py`, `processes/histories_test.cc` | As strict or stricter. The cases of the record of the longest TTL went with that record, and their successors look for a second holder. The three cases of a log's last writes are in `log_tails.py`. |
| `golden/version_2/stories_test.cc` | Its helpers moved to `story.h`, and no story went. |
| `golden/reports_test.cc` | Only 0.2.0's encoding went. `version_2/reports_test.cc` pins the one that is in use. |
| `sim/leases_test.cc` | Stricter in most cases: they run at versions 3 and 4, and a rival must get its turn. At version 4 the 100 ms of P5d leave out the time in doubt, and two handovers may take P8a's time for trouble, where one had 1.5 s. Both follow the new promise. |
| `audit/checker/timely.go` | Follows the new P8a. A late handover that was a known issue now passes, but only within both the old excuse and the new bound. Flapping frontends are newly excused, as trouble. The check that a fault delays by at most its own length was an expected failure, and is gone. |
| Go's `waiters_test.go` | The three deleted tests paced single polls over a rate, and that code is gone. Nothing in Go tests a renewal behind single polls when a principal over its rate has no room for groups. |

## After the traces of seed 1282 and the flapping link

| change | verdict |
|---|---|
| The simulator's checker ignores the answer to a `Cancel` from another client than the gang's | [The checker was wrong](bugs/an-evicted-gang-stayed-in-line.md). That gang now still counts as being in the way, and nobody may pass it. |
| It counts a wait that a retry begins after the gang has all its names | Stricter. |
| `BehindABacklog.OverATinyRateOneOfTwo…`, an expected failure, became `Fairness.OverATinyRateOneOfTwo…` | Its fake frontend had no rank for upkeep. The story has the same rate, backlog and TTL against the real frontend, and also a crowd. |
| `http_adopter_in_a_crowd.py`, `Leftovers.AnEvictedClientsSearch…` | Stricter: both must hold. |
| The simulator does not compare the state of a replica that is out of step with its log | [The checker was wrong](a-last-sweep.md#a-state-that-seemed-to-differ). Such a replica serves nothing from that state, and is compared again once it is in step. |

## Expected failures that became ordinary tests

| change | why |
|---|---|
| `UrgentFlood.BesideOrdinaryCalls…` runs 10 seeds at each version and allows 7.5%, where it searched up to 60 for one over 10% | A passing run of 120 seeds takes two minutes, and those gave 1.048 to 1.061. No second reader saw this. |

## The units for backups and the audit trail

`Units.test_every_unit_has_the_common_settings…` required a `.d` folder for every unit. The two new units must not have one, for the reason that the test's second half shows.
The test now requires that they have none, and that they name the user themselves. Every other unit is judged as before.

## A second reading at da78284c

By a reader who wrote none of these. None was run for this.

| change | verdict |
|---|---|
| `Units.test_every_unit_has_the_common_settings…` | As strict for the older units. For the two new ones it checks only the user, as it did of the common file, and that they have no folder. |
| `Fairness.OverATinyRateOneOfTwo…` | Stricter: it must pass, against the real frontend, with the same rate, backlog and TTL. Its backlog begins 500 ms after the adoption, where the expected failure's began after 200 ms. |
| `test_it_serves_while_its_leader_is_at_an_address…` | As strict: the same assertions. A new test has the old file, in which `status` now finds the replica. |
| the checker's rules for another client's `Cancel`, and for a replica that is out of step | As in the reading above: the first is stricter, and the second slightly weaker. |
| CI's fresh seeds are 200 that `src/` determines, where they were 500 at random | **Weaker** in number. A second run of one commit finds nothing new. |

## The changes after 8d938d14

Unless its row says otherwise, each was read by someone who did not write it.

| change | verdict |
|---|---|
| `Disks.BytesThatAreOverwrittenDuringAnOutage…` | Stricter: the expected failure became ordinary tests, and what is still open has its own. |
| the simulator's helpers for scrubs and repairs | As strict. |
| `UntracedSeeds.SixFailovers…` | As strict. It names the trial's seeds, which no longer come up by chance. |
| `LeaseCommands.WhySaysWhoHeld…` | **Weaker:** `last_renewed` is gone, with its check. `unrenewed_ms` then got an upper bound. |
| `successor_test`, and the machine fuzzer's bound on rows | As strict. The bound doubles at version 5 by design, and each owner's rows are now counted exactly. |
| `test_an_unknown_executor_needs…` | Stricter: a fence no longer admits the executor. |
| `test_doubt_cancels_no_call_of_a_blocking_client` | As strict: the same context and assertions. Its job is submitted under `outside()`, since a block's job is now cancelled itself. |
| the gateway's tests' caller | As strict. It writes a space as `%20`; a new test sends the bare `+`. |
| `tests/etcd`: fronts get `--timeout 10m` unless a test names one | **Weaker:** most tests no longer reach the new refusals. A front now refuses after a fifth of its timeout, which a busy machine could cause. The tests of outages name their own, and `TestEtcdctl` has the default. |
| `TestAFrontWithNoClusterRefusesAndThenRecovers` | It expects `no leader` for a read in the outage, in place of `request timed out`. |
| `TestSeededRequestsGetEtcdsAnswersAndEvents` | Stricter: it no longer waits for a front to hear of a compaction. |
| `SmallSpace.TheQuotaRaisesTheFloor…`, and the ledger of records | A compaction at the newest revision now draws a revision. |
| `Disks.DamageToALog…` has a failure timeout of 1 s | That alone was **weaker.** It now runs again at the shipped timeout, as the other tests do whose set-up a failover undoes. |
| the holder in a PID namespace | As strict: its exit code and "still held" replace the message, which the other cases check. |
| `stored_cluster.py` folds a stored answer of `audit --name` into one line for each holder | The comparison is unchanged, but the holder's earlier value goes unchecked. |
| the gateway's `api_test`: a cordon whose condition failed is `unknown` | Deliberate, and a **weaker** answer: [`accept-loss` can hold such a name](bugs/a-cordon-that-was-not-executed.md). |
| `test_pools`, `replay_guard_test`, `same_answers_test` | Stricter. |
| `beside_old_release.py finalized` and `old-proxy` | Stricter: `finalized` demands a finding where it demanded that `wait-healthy` pass beside an old sequencer. `old-proxy` ports operators-7 to 0.5.0 with its 40 puts, but without its etcd lease. |
| three tests of backups in an outage pass `--allow-stale` | As strict: the same assertions, and `cut-off-backup` demands the refusal without that flag. |
| `log_tails.py unknown-cordon` replaces `refused-cordon` | Stricter: the old case demanded the breach. |
| the zoned cluster of the operators' tests gives its proxies zones | The assertions are unchanged. A proxy with no zone now counts as lost with any zone, as other servers do. A second reader found it as strict. |
| `Attacks.AnAcceptedLossIsObeyedOnly…` sends this release's order | The assertions are unchanged. Replicas no longer obey 0.5.0's. A second reader found it as strict. |
| `TestAWaiterWhoseKeyAnotherCallWithdrawsJoinsAgain` is gone | It asserted the rejoin that review-e3 showed to be wrong. `TestEveryCallThatWaitsWithAKeyFailsWhenItIsDeleted` keeps its revoked lease, and the expected failure `TestARetryKeepsItsPlaceThoughItsFirstTryJoinsLater` its other case. |
| `log_tails.py earlier-release` rolls its empty replicas | It demands a refusal for each old replica. After the loss two go back to the old release on empty disks, so they still fetch the new history's snapshot. The old command must be ignored both by new replicas alone and, as before, by one beside two old ones. |
| `TestAnOvertakenCallWinsUnlessItWouldUndoAProclaim` replaces `TestAnOvertakenCallLeavesTheKeyToTheOther` | That asserted the wait without a put that review-f1 showed to be wrong, and then the timeout that review-h1 did. Now both calls must keep their place and win, and a `Proclaim` must stay. It no longer demands that a waiting key is untouched. |
| `TestEveryCallThatWaitsWithAKeyFailsWhenItIsDeleted`, `test_a_thread_that_waited_at_a_condition_takes_no_further_step` | Stricter: the first tries `Lock` too, and the second the default `Condition()` again. |
| `AtThePeak.EveryBoundHolds` has no excuse for `burst-3` | Stricter: its handover may be 100 ms late, where it could be 1 s. |
| `Laggard.CatchesUpThoughMoreThanSuchAStep…` has segments of the shipped size | **Weaker** in its set-up, for a deliberate change. The load, the disk's 600 ms and the bound of 5 s are the same. But with segments of 64 KiB each write took several syncs, so that disk was slower than the log and caught up only in memory, which the bounded backlog forbids. With 8 MiB it hardly meets a new segment. Only `Laggard.WritesItsBacklog…`, at 40 ms, still has the small ones. |
| `Sweep.TheSeedsWhoseNeededSlowDisk…` replaces `Sweep.CallsEndInTimeThough…` | As strict about faults: the same two seeds may miss only "a call was slow". Slightly **weaker** as a record: it passes whether or not they are slow, so it no longer shows the issue or its end. Three stories of `NeededDisk` are still expected failures. |
| two tests of the pace in `AsksTest` are gone | `Fetcher.RandomLoss…` is stricter about copies (2.5% against 15%). A second reader missed the scaled pace with turns 500 µs apart, and `Fetcher.KeepsALargeStatesHigherLimit…` now has that, to the same 5%. |
| `Disks.DamageToALog…` restarts the sequencers before it writes its segments | **Weaker.** The last assertions are the same. But the failover, and the renewal after it, now come before the damage. So it no longer shows that a view changes and serves over four damaged logs, or that a laggard gets past the damage while it adopts a long log. That is now fetched from followers, which could give the entry. |
| `BulkRequests.*` | Stricter: no long request is answered before the turn's votes, and the pile's bound is four lower. A second reader agrees. |
| `UntracedSeeds.*` | As strict: the issue counts as gone only after 32 or 1,000 runs of one world. Each stops at its first miss. `SixFailovers…` now has the world of the seed that found it, and no longer runs seeds 34, 309 and 445. |
| `Backlog.CatchingUpSlowsDown…` | Stricter: the expected failure is an ordinary test. A second reader agrees. |
| `AnyCrew.*` in `lanes/threads_test.cc` gives each job a sync point | As strict: the same fingerprints, and still over 100 runs of the crew. A follower now uses threads only if it is far behind, so half of its stretches are. The added draw changes each seed's schedule. |
| `Backlog.AFollowerWhoseDiskHangs…`, `ReturningZone.ReplacesNoSequencer…` | Stricter: each expected failure is an ordinary test, with the same set-up and bound. |
| the simulator's seeds draw relays, narrow links, a small backlog and disks of low bandwidth | Stricter as a sweep; no checker changed. But `Nemesis::slow_disk` takes a new draw, and 30% of its faults now limit bandwidth in place of latency. So a named seed that meets that fault no longer replays the run for which it was named. |
| the rigs of the client's and the frontend's unit tests carry a `Credit` | As strict: there is none unless a test sets one. |
