# Bug records

One file each: how it showed, its cause, the fix, and the test. [costs-since-deb9149](../costs-since-deb9149.md) sums up the changes of format, behaviour and speed.

## Commands

- [why-misled](why-misled.md): `why` and `audit --name` said more than they knew.
- [a-zone-with-every-proxy](a-zone-with-every-proxy.md): `status` said that such a zone could be lost.
- [a-cordon-that-was-not-executed](a-cordon-that-was-not-executed.md): `accept-loss` made it take effect all the same.
- [the-parser-guessed](the-parser-guessed.md): changed arguments, swallowed flags and octal tokens, and the one rule that replaced them.
- [run-with-a-stalled-log](run-with-a-stalled-log.md): the command outlived its lease while the reaper closed a file.
- [run-and-the-last-unmount](run-and-the-last-unmount.md): the command outlived its lease while the dying reaper unmounted a stalled volume.
- [run-without-a-namespace](run-without-a-namespace.md): the ways for work to outlive its lease, and why the reaper now traces the command.
- [exit-codes-that-lied](exit-codes-that-lied.md): exit 0 with the output lost, and exit 3 after acting.
- [exit-3-after-a-late-grant](exit-3-after-a-late-grant.md): "nothing was done" after a grant.
- [the-bench-printed-text-under-json](the-bench-printed-text-under-json.md): three commands broke the rule of one object a line.
- [late-watchers-counted-as-skips](late-watchers-counted-as-skips.md): the bench could not tell a watcher that was behind from one that had skipped a change.
- [wait-healthy-approved-old-proofs](wait-healthy-approved-old-proofs.md): it approved a link that had broken before it began.
- [handles-at-the-quota](handles-at-the-quota.md): `renew` was refused as a newcomer, and the lease passed to a waiter.
- [run-and-its-lease](run-and-its-lease.md): a release that was given up after a second, and exit 75 for a command that never ran.
- [what-run-changed](what-run-changed.md): the command lost its access to files; it missed late mounts and got a group's signal twice.
- [run-without-threads](run-without-threads.md): at a limit on processes, a warning killed the command, and `run` exited 2.
- [holders-that-could-not-exit](holders-that-could-not-exit.md): `campaign` and `--hold` behind a stalled log or key file, or a release with no answer.
- [a-holder-without-a-reader](a-holder-without-a-reader.md): `--hold` renewed for ever after its reader was killed.
- [a-holder-behind-head](a-holder-behind-head.md): a script that read only the first line of `--hold` worked beside the next holder.
- [releases-one-at-a-time](releases-one-at-a-time.md): an interrupted `acquire-all --hold` exited 1 though a release had run.
- [one-sigterm-for-two-doubts](one-sigterm-for-two-doubts.md): `run` warned its command only of the first doubt.
- [commands-in-an-election](commands-in-an-election.md): `handover` and `failover` judged the cluster by one survey.
- [a-trail-that-began-afresh](a-trail-that-began-afresh.md): after a full disk, the trail lost changes and marked no gap.
- [a-trail-that-ended-at-a-loss](a-trail-that-ended-at-a-loss.md): `audit` exited when `accept-loss` suspended its key.
- [a-complete-answer-with-no-holder](a-complete-answer-with-no-holder.md): `audit --at` was complete, but named nobody.
- [answers-that-the-bench-dropped](answers-that-the-bench-dropped.md): the bench left some answers unchecked, and reported live leases as lost.
- [a-sigcont-that-overtook-ctrl-z](a-sigcont-that-overtook-ctrl-z.md): Ctrl-Z could leave the script around `run` stopped for ever.

## Libraries

- [an-etcd-lock-won-on-old-news](an-etcd-lock-won-on-old-news.md): two holders from `Lock` and `Campaign`.
- [a-stale-mirror-decided-etcds-answers](a-stale-mirror-decided-etcds-answers.md): no guard covered the floor, a watch's header or the key's rights.
- [compacted-at-one-front-only](compacted-at-one-front-only.md): a stall beside a `Compact` left Patroni without failover.
- [a-front-forgot-that-it-was-cut-off](a-front-forgot-that-it-was-cut-off.md): keep-alives came back to it, and leases expired.
- [a-front-could-not-load-a-busy-space](a-front-could-not-load-a-busy-space.md): the floor overtook every list.
- [a-failed-lock-stayed-in-the-queue](a-failed-lock-stayed-in-the-queue.md): its one withdrawal met the same outage.
- [a-stopping-front-abandoned-puts](a-stopping-front-abandoned-puts.md): it served on after it had seen an idle instant.
- [requests-that-stalled-or-misled-a-front](requests-that-stalled-or-misled-a-front.md): costly, deep and rounded ones.
- [a-full-table-ended-etcds-leases](a-full-table-ended-etcds-leases.md): at `max_clients`, a restarted etcd front renewed no lease.
- [an-idle-client-was-stranded](an-idle-client-was-stranded.md): an etcd front lost its leases once its first addresses were gone.
- [one-live-address-was-not-enough](one-live-address-was-not-enough.md): the reply to a challenge left from the wrong port.
- [probes-used-up-a-nats-ports](probes-used-up-a-nats-ports.md): each probe of a silent service took a new port.
- [large-reads-filled-the-queue](large-reads-filled-the-queue.md): a page's slices counted as calls.
- [large-commits-blocked-each-other](large-commits-blocked-each-other.md): parts that stayed, and a crowd of uploads of which none was whole.
- [a-cleared-gang-was-told-gone](a-cleared-gang-was-told-gone.md): `gone` for a live lease.
- [a-synced-go-mirror-fell-behind](a-synced-go-mirror-fell-behind.md): a `Sync` replaced the stream by single reads.
- [an-evicted-go-waiter-was-no-guest](an-evicted-go-waiter-was-no-guest.md): it lost its place at the limit of clients.
- [kubernetes-candidates-were-no-rivals](kubernetes-candidates-were-no-rivals.md): a dead leader stayed for a minute of doubt.
- [taken-over-after-a-loss](taken-over-after-a-loss.md): a false cause of doubt, still open.
- [forked-jobs-shared-a-key](forked-jobs-shared-a-key.md): two jobs in new PID namespaces drew one key pair, and both got one lease.
- [python-blocks-outlived-their-leases](python-blocks-outlived-their-leases.md): nested blocks, second blocks, retries and copies.
- [released-under-a-thread](released-under-a-thread.md): a Python block that was cancelled for doubt freed its name before its `safe_until`.
- [blocks-in-generators](blocks-in-generators.md): each step had a new task, and none was cancelled.
- [generators-cancelled-the-wrong-task](generators-cancelled-the-wrong-task.md): the step's waiter, or the consumer's supervisor.
- [who-reads-a-generator](who-reads-a-generator.md): seven more ways in which a Python block had the wrong task.
- [whose-block](whose-block.md): reading bytecode to find that task refused correct programs, and was undone.
- [a-readers-children](a-readers-children.md): a child that lost one cancellation outlived a generator's block.
- [tasks-behind-wait](tasks-behind-wait.md): a Python block did not stop the tasks behind `asyncio.wait` or `as_completed`.
- [later-pythons](later-pythons.md): a block had no task on Python 3.12 and later.
- [a-later-loop](a-later-loop.md): a helper took the first row, and the loop over the rest was not cancelled.
- [a-generator-kept-for-ever](a-generator-kept-for-ever.md): the library's own references kept a dropped generator's lease renewed.
- [a-generator-released-under-a-thread](a-generator-released-under-a-thread.md): asyncio closed it after the cancelled block had ended.
- [release-after-detach](release-after-detach.md): a deferred release freed a lease under the process that had its handle.
- [kubernetes-leader-stopped-late](kubernetes-leader-stopped-late.md): with `ReleaseOnCancel`, client-go stopped a leader 5 s into the next term.
- [a-candidate-that-rested-late](a-candidate-that-rested-late.md): a free name stayed without a leader for a `LeaseDuration`.
- [clock-below-zero](clock-below-zero.md): zero stood for "long ago", and a forked child was `safe()`.
- [late-grant-spent-the-ticket](late-grant-spent-the-ticket.md): `redeem` gave back a lease that one renewal would have kept.
- [key-file-names](key-file-names.md): a relative name was lost at `chdir`, and an empty one meant another key.
- [python-hangs](python-hangs.md): in a signal handler, a finalizer, at exit and in `close()`.
- [a-child-inherited-a-lock](a-child-inherited-a-lock.md): a forked worker hung in its own new client.
- [openssl-at-exit](openssl-at-exit.md): a global client crashed at exit, and released nothing.
- [destructor-spun](destructor-spun.md): `~Client()` and a callback that called again.
- [releases-were-dropped](releases-were-dropped.md): beyond the queue's limit, names stayed taken for their whole TTL.
- [failed-transfers-kept-the-name](failed-transfers-kept-the-name.md): the end of a block, or of a `Lease`, released nothing.
- [rest-after-a-failed-renewal](rest-after-a-failed-renewal.md): leases fell into doubt after service was back.
- [go-kept-expired-leases](go-kept-expired-leases.md): 500 bytes each, until `Close`.
- [a-new-identity-at-each-retry](a-new-identity-at-each-retry.md): in an outage, one Go or Python client filled its quota of clients.
- [held-after-close](held-after-close.md): Go and Python called a lease held that nothing renewed.
- [errors-kept-dropped-leases](errors-kept-dropped-leases.md): cycles in the tracebacks of Python kept them renewed.
- [wrong-number-of-replicas](wrong-number-of-replicas.md): a client that worked under some leaders only.
- [busy-go](busy-go.md): goroutines that compute delay a derived context's end, and starve the renewals.
- [a-hub-in-the-librarys-thread](a-hub-in-the-librarys-thread.md): a Python program with green sockets could crash as it exited.
- [an-unrelated-doubt-kept-a-name](an-unrelated-doubt-kept-a-name.md): a closed generator keeps its name for a TTL.
- [busy-python](busy-python.md): threads that compute starved the renewals, which a child process now sends.
- [a-burst-of-python-calls](a-burst-of-python-calls.md): a `gather` of 30,000 reads expired its own leases; one of 50,000 still does.
- [a-block-outran-its-doubt](a-block-outran-its-doubt.md): a Python block could end as if it had never been in doubt.
- [a-queued-job-began-after-doubt](a-queued-job-began-after-doubt.md): a block's queued executor job began after the doubt.
- [an-old-lease-cast-doubt-on-its-heir](an-old-lease-cast-doubt-on-its-heir.md): freeing an old lease ended its heir's wait for doubt.
- [a-doubt-that-needed-resources](a-doubt-that-needed-resources.md): a Python holder could miss its doubt for lack of memory or a descriptor.
- [python-waits-that-never-woke](python-waits-that-never-woke.md): two waits of Python's blocking client never woke.
- [a-block-adopted-an-older-connection](a-block-adopted-an-older-connection.md): one doubt cancelled every later task of an older connection.
- [a-late-clean-up-never-began](a-late-clean-up-never-began.md): on Python 3.11 a late clean-up under `wait_for` never began.
- [exit-in-a-signal-handler-hung](exit-in-a-signal-handler-hung.md): `exit` in a signal handler hung in the C library.
- [a-python-hand-off-was-lost](a-python-hand-off-was-lost.md): a Python hand-off was overtaken, or never began.
- [a-release-undid-a-hand-off](a-release-undid-a-hand-off.md): a deferred release undid a hand-off, and could overtake a transfer.
- [quiet-clients-were-stranded](quiet-clients-were-stranded.md): addresses came only with answers, so a quiet holder lost its lease when the sequencers were replaced.
- [a-gateway-kept-its-first-addresses](a-gateway-kept-its-first-addresses.md): a gateway's new clients knew only the removed sequencers.
- [calls-silenced-a-clients-watches](calls-silenced-a-clients-watches.md): pulls had no share of a connection's rate.
- [observers-missed-a-new-value](observers-missed-a-new-value.md): observers compared only tokens.
- [a-backoff-outlasted-the-time-to-doubt](a-backoff-outlasted-the-time-to-doubt.md): open; with a short TTL, `run` stopped its job after an outage of 40%.
- [a-cancelled-job-hid-its-doubt](a-cancelled-job-hid-its-doubt.md): a doubted Python block let out a bare `CancelledError`.
- [a-late-job-passed-for-a-clean-up](a-late-job-passed-for-a-clean-up.md): jobs that a stalled Python block queued began beside the next holder.
- [a-process-pool-fetched-ahead](a-process-pool-fetched-ahead.md): a pool of processes began a block's queued jobs after the doubt.
- [an-adoption-in-an-outage](an-adoption-in-an-outage.md): an outage of over 10 s during `adopt` gave the lease to a rival.
- [a-preemptor-revoked-twice](a-preemptor-revoked-twice.md): a preemptor that joined the line again revoked again.
- [too-late-after-a-revocation](too-late-after-a-revocation.md): `preempt` said that nothing was done after it had revoked the holder.
- [a-preemptor-in-its-own-way](a-preemptor-in-its-own-way.md): `preempt` was busy because of its caller's cancelled wait.
- [a-ticket-given-back](a-ticket-given-back.md): a gateway released an adopter's ticket.
- [upkeep-behind-a-backlog](upkeep-behind-a-backlog.md): a backlog cost gangs their places, and let rivals into adoptions.
- [a-refused-stream-held-up-renewals](a-refused-stream-held-up-renewals.md): at `--max-results`, long answers delayed renewals by hand.
- [one-principals-credit-paced-all](one-principals-credit-paced-all.md): an overloaded principal slowed the clients of quiet ones.
- [large-holders-fell-back-to-plain-renewals](large-holders-fell-back-to-plain-renewals.md): they lost leases when groups or a right ran out.
- [go-called-silence-busy](go-called-silence-busy.md): Go said that a gang of unused names was busy.
- [a-shielded-wait-for-lost-its-late-job](a-shielded-wait-for-lost-its-late-job.md): a Python clean-up job under a shielded `wait_for` never ran.
- [a-gang-of-free-names-was-busy](a-gang-of-free-names-was-busy.md): a gang of free names was called busy.
- [a-granted-gang-was-unknown-after-an-outage](a-granted-gang-was-unknown-after-an-outage.md): a granted gang was unknown after an outage.
- [a-cancelled-adoption-was-released](a-cancelled-adoption-was-released.md): a cancelled adoption, redemption or transfer was released.
- [gos-sync-lowered-its-target](gos-sync-lowered-its-target.md): one `Mirror.Sync` could delay another in Go.
- [examples-that-hung-or-died](examples-that-hung-or-died.md): three examples hung or died.
- [javas-adoption-under-a-new-term](javas-adoption-under-a-new-term.md): Java could not resume an adoption under a new condition.
- [a-preemptor-behind-its-own-wait](a-preemptor-behind-its-own-wait.md): `preempt` was busy because its own client waited for the name.
- [a-preemptor-with-a-token-lost-its-place](a-preemptor-with-a-token-lost-its-place.md): a preemptor that named a token could not join again.
- [a-cancelled-adoption-lapsed-early](a-cancelled-adoption-lapsed-early.md): a cancelled adoption was kept for two thirds of a TTL.
- [resign-during-an-adoption](resign-during-an-adoption.md): `resign` said that nobody leads during an adoption.
- [an-evicted-gang-stayed-in-line](an-evicted-gang-stayed-in-line.md): a `Cancel` under a new identity did nothing, and the checker blamed a right `busy`.
- [a-rotation-ended-waits](a-rotation-ended-waits.md): a rotation with no grace ended waits.
- [a-clean-up-undid-a-transfer](a-clean-up-undid-a-transfer.md): an automatic release undid a transfer or a hand-off.
- [a-preemptor-met-its-cancelled-place](a-preemptor-met-its-cancelled-place.md): a preemptor met its own cancelled place.
- [an-endless-wait-went-by-the-file](an-endless-wait-went-by-the-file.md): an endless wait went by the client's file.
- [a-pool-worked-beside-the-next-holder](a-pool-worked-beside-the-next-holder.md): a pool of processes began jobs after the lease had passed on, while the loop was stalled.
- [a-stopped-loop-won-leases](a-stopped-loop-won-leases.md): a stopped event loop's wait won a lease that was renewed for ever.

## Lease rules and the trail

- [growing-values-filled-the-pool](growing-values-filled-the-pool.md): **open.** Memory that one size of value has freed serves no larger size.
- [a-writer-behind-dead-readers](a-writer-behind-dead-readers.md): **open.** In doubt, a rival's work runs out of steps, and nothing resumes it.
- [a-trying-gang-was-a-slow-rival](a-trying-gang-was-a-slow-rival.md): **open.** In doubt, a gang that may not wait challenges one part at a time.
- [dead-gangs-in-doubt](dead-gangs-in-doubt.md): **open.** Silent gangs leave a wait queue one at a time.
- [a-preemptor-ended-other-sharers](a-preemptor-ended-other-sharers.md): **open.** In doubt, preempting one holder of a semaphore ends its overdue holders too.
- [a-gang-that-ended-as-it-was-granted](a-gang-that-ended-as-it-was-granted.md): every replica crashed, and again at each restart.
- [what-had-ended-still-counted](what-had-ended-still-counted.md): quotas counted what the same request had ended.
- [a-preemptor-beside-its-victim](a-preemptor-beside-its-victim.md): a preemptor of a semaphore was granted while its victim still believed.
- [a-token-and-a-kept-name](a-token-and-a-kept-name.md): `preempt` with a token was busy for a name that nobody held.
- [a-dead-keys-reservation](a-dead-keys-reservation.md): a revoked key's preemptor kept a free name for 31 s.
- [a-refused-preemption-replayed](a-refused-preemption-replayed.md): the retry of a refused preemption said `unknown`.
- [a-fast-clock-refused-others-keys](a-fast-clock-refused-others-keys.md): one fast clock had other callers' idempotency keys refused.
- [a-grant-above-a-lowered-quota](a-grant-above-a-lowered-quota.md): a waiter was granted a TTL above a lowered `--max-ttl`.
- [a-principal-named-operator](a-principal-named-operator.md): a principal named `operator` passed for the cluster key.
- [actions-were-pushed-out](actions-were-pushed-out.md): a principal pushed the operator's actions out of the record.
- [an-action-lost-its-admin-right](an-action-lost-its-admin-right.md): the trail cut an admin right off an action.
- [a-gap-before-the-first-action](a-gap-before-the-first-action.md): a recorder that had seen no action marked no gap.
- [results-left-by-a-stream](results-left-by-a-stream.md): an idle client kept a stream's last 1,920 results.
- [an-evicted-clients-unknown-grant](an-evicted-clients-unknown-grant.md): an evicted client never gave back what an unknown call had won (partly open).
- [the-largest-conditional-acquire-all](the-largest-conditional-acquire-all.md): the largest `acquire_all` is refused if it has a condition (open).
- [a-later-waiter-passed-a-gang](a-later-waiter-passed-a-gang.md): a gang joined its lines late, and ranked by that moment.
- [one-queue-for-all-gangs](one-queue-for-all-gangs.md): one principal's adoptions delayed every other's gangs by seconds.
- [ended-gangs-kept-names-busy](ended-gangs-kept-names-busy.md): a free name was busy after its gangs had ended, or been handed off.
- [a-synced-mirror-showed-a-released-gang](a-synced-mirror-showed-a-released-gang.md): a sync and the trail did not wait for members' changes.
- [members-named-the-wrong-actor](members-named-the-wrong-actor.md): a member's change named the holder, whoever had caused it.
- [revocations-that-nobody-saw](revocations-that-nobody-saw.md): a revoked gang's members, and sharers that released at once, never showed as revoked.
- [a-cleared-line-kept-its-gang](a-cleared-line-kept-its-gang.md): `revoke --waiters` spent its count on waiters that had joined again.
- [long-actions-stopped-the-recorder](long-actions-stopped-the-recorder.md): two long actions in a row stopped the recording of actions.
- [the-trail-skipped-an-adopter](the-trail-skipped-an-adopter.md): members of a gang that was adopted and soon released never showed the adopter.
- [a-crowd-of-ended-gangs](a-crowd-of-ended-gangs.md): a free name was busy behind 70 ended gangs.
- [a-preemptor-without-the-right](a-preemptor-without-the-right.md): a running preemptor kept its rank after it lost the admin right.
- [a-gang-behind-a-dead-scheduler](a-gang-behind-a-dead-scheduler.md): a waiting gang got a dead scheduler's names over a second late.
- [gangs-were-counted-loosely](gangs-were-counted-loosely.md): limits miscounted gangs, and a retry did not take one over.
- [a-later-gang-passed-a-waiter](a-later-gang-passed-a-waiter.md): a waiter that was late once stayed behind a later gang.
- [members-lagged-behind-their-gang](members-lagged-behind-their-gang.md): a gang that changed hands quickly was listed, counted and dated wrongly.
- [one-write-cleared-a-whole-line](one-write-cleared-a-whole-line.md): an acquire behind 200,000 dead gangs took 383 ms.
- [a-quick-retry-of-a-transfer-was-gone](a-quick-retry-of-a-transfer-was-gone.md): asyncio told a transfer's retry that the lease was gone.
- [a-trail-went-on-from-an-unsynced-file](a-trail-went-on-from-an-unsynced-file.md): a crash and then a power cut left an unmarked hole in the trail.
- [a-members-trail-skipped-holders](a-members-trail-skipped-holders.md): `audit` showed a gang's short-lived holder on none of its members.
- [changes-had-an-older-batchs-date](changes-had-an-older-batchs-date.md): `audit --at` was wrong after a failover or a lost datagram.

## Gateway and Java

- [slow-readers-filled-a-gateway](slow-readers-filled-a-gateway.md): **open.** Unsent pages of records count against no budget.
- [a-resumed-wait-got-no-notice](a-resumed-wait-got-no-notice.md): **open.** A Java wait of over 15 s finds its turn by polling.
- [a-stranger-stalled-a-gateway](a-stranger-stalled-a-gateway.md): **open.** A commit's body is parsed, in quadratic time, before its key is checked.
- [a-space-in-a-key-read-as-absent](a-space-in-a-key-read-as-absent.md): a bare `+` could mean two keys.
- [a-cancelled-wait-was-granted-after-a-pause](a-cancelled-wait-was-granted-after-a-pause.md): a recorded pause was replayed to its cancellation.
- [javas-watch-began-late](javas-watch-began-late.md): a watch after revision 0 missed changes, and a list did not begin again.
- [javas-silent-doubt](javas-silent-doubt.md): under a limit on threads, Java lost its leases and `inDoubt()` never said so.
- [javas-silent-connections](javas-silent-connections.md): a paused gateway or dead connections ended Java's leases, and half an answer hung a call.
- [javas-calls-forgot-their-effects](javas-calls-forgot-their-effects.md): a renewal that ran said it had not, a release undid a hand-off, and a stale grant was forgotten.
- [javas-handle-could-release](javas-handle-could-release.md): the handle that Java saved could release a running holder's lease.
- [java-kept-a-replaced-key](java-kept-a-replaced-key.md): Java used an old key until its grace ended.
- [the-untested-haproxy-configuration](the-untested-haproxy-configuration.md): the manual's HAProxy checked no names, and was slow to drop a hung gateway.
- [polling-javas-doubt-leaked](polling-javas-doubt-leaked.md): a loop on `inDoubt().isDone()` filled the heap.
- [java-gave-up-its-waits-early](java-gave-up-its-waits-early.md): an outage ended a wait as `busy`, and lost an adoption's ticket.
- [a-trailer-aborted-the-gateway](a-trailer-aborted-the-gateway.md): one request with no key aborted the gateway.
- [a-spare-line-ending](a-spare-line-ending.md): a spare line ending drew an answer that nobody had asked for.
- [a-floor-for-each-thread](a-floor-for-each-thread.md): a gateway refused a grant as stale, and then handed it out.
- [null-revoked-every-holder](null-revoked-every-holder.md): a null token revoked every holder.
- [waits-shut-out-renewals](waits-shut-out-renewals.md): a key's waits, or its backlog, shut out its renewals at a gateway.
- [a-wrapped-handle-was-no-guest](a-wrapped-handle-was-no-guest.md): at the quota of clients, a wrapped handle did not admit its holder.
- [dead-releases-stopped-a-gateway](dead-releases-stopped-a-gateway.md): releases of ended leases stopped a gateway's thread.
- [strangers-shut-out-large-gangs](strangers-shut-out-large-gangs.md): stalled requests with no key shut out large gangs.
- [the-gateway-invented-busy](the-gateway-invented-busy.md): the gateway told a gang that free names were busy.
- [a-gang-cancelled-its-retry](a-gang-cancelled-its-retry.md): a gang's first attempt cancelled its retry.
- [a-steady-reader-was-cut-off](a-steady-reader-was-cut-off.md): a steady reader of a long answer was cut off.
- [a-dead-handle-after-the-pause](a-dead-handle-after-the-pause.md): a retry after a new cluster's pause got a handle that did not work.
- [a-moved-wait-was-passed](a-moved-wait-was-passed.md): a wait that moved to another gateway was passed.
- [polls-took-the-whole-rate](polls-took-the-whole-rate.md): the gateway's polls took a principal's whole rate.
- [a-lapsed-place-was-called-busy](a-lapsed-place-was-called-busy.md): a wait through a paused gateway ended as busy, for a free name.
- [the-retry-example](the-retry-example.md): the manual's curl examples failed when they were needed.
- [an-idle-joiner-got-no-notice](an-idle-joiner-got-no-notice.md): after a failover, HTTP waiters lost their turns.
- [javas-handshakes-piled-up](javas-handshakes-piled-up.md): a short pause of a gateway cost Java its leases over TLS.
- [a-java-wait-ended-too-late](a-java-wait-ended-too-late.md): a Java wait of ten minutes ended as `too_late` after 15 s.
- [javas-waits-starved-its-renewals](javas-waits-starved-its-renewals.md): over TLS, a Java client's waits ended its leases.
- [javas-steps-on-dead-connections](javas-steps-on-dead-connections.md): dead connections cost Java an adoption, a hand-off or a transfer.
- [java-needed-every-lookup](java-needed-every-lookup.md): failing name lookups ended Java's leases.
- [a-java-watch-kept-its-key](a-java-watch-kept-its-key.md): an open watch blocked the retirement of a cluster key.
- [a-java-watch-failed-at-a-graces-end](a-java-watch-failed-at-a-graces-end.md): a Java watch failed when a rotated key's grace ended.
- [a-full-heap-ended-a-java-client](a-full-heap-ended-a-java-client.md): a full heap ended a Java client for good.
- [no-release-after-a-failed-hand-off](no-release-after-a-failed-hand-off.md): a lease that could not be passed on was not released.
- [a-holder-outlived-its-program](a-holder-outlived-its-program.md): `--hold` renewed for ever after its program was killed.
- [java-used-one-address](java-used-one-address.md): Java tried only the first address of a name, and differed from the native libraries at the edges.
- [a-crowd-never-got-back-in](a-crowd-never-got-back-in.md): after a restart, a gateway wasted nearly every TLS signature.
- [slow-lookups-pinned-an-address](slow-lookups-pinned-an-address.md): slow lookups pinned Java to an old address.

## Disks and histories

- [a-slow-followers-backlog](a-slow-followers-backlog.md): **open.** A slow follower's unwritten log is now bounded, but the service still waits for it once it is needed.
- [bulk-transfers-filled-the-links](bulk-transfers-filled-the-links.md): catching up and repairs had no congestion control.
- [a-second-loss-went-back](a-second-loss-went-back.md): a second `accept-loss` overwrote the best disk.
- [an-abandoned-loss-stopped-elections](an-abandoned-loss-stopped-elections.md): one replaced disk kept the others from electing a leader.
- [a-loss-with-many-records](a-loss-with-many-records.md): `accept-loss` could not finish.
- [a-stale-backup-that-looked-current](a-stale-backup-that-looked-current.md): a backup from a cut-off zone.
- [the-wait-ignored-anchors](the-wait-ignored-anchors.md): an etcd lock had a second holder after a loss.
- [a-corrected-wait-was-ignored](a-corrected-wait-was-ignored.md): a second `shorten-wait` exited 0 and did nothing.
- [damage-in-an-outage](damage-in-an-outage.md): no replica mended its files until the group served.
- [no-parking-without-a-sequencer](no-parking-without-a-sequencer.md): a clean stop cost a vote that the group needed.
- [a-second-set-of-disks](a-second-set-of-disks.md): one disk of an earlier `init` ended saved leases, and a new cluster repeated token 1.
- [images-of-a-founder](images-of-a-founder.md): images of unused disks skipped a new cluster's wait.
- [restore-forgot-a-longer-ttl](restore-forgot-a-longer-ttl.md): going back to an earlier backup gave a lease two holders.
- [a-key-without-its-record](a-key-without-its-record.md): an `init` that was killed left no word of its `max_ttl`.
- [restore-and-ipv6](restore-and-ipv6.md): `restore` did not see an old cluster of the other address family.
- [a-live-cluster-far-away](a-live-cluster-far-away.md): `init` and `restore` did not wait for its answer.
- [an-unsynced-predecessor](an-unsynced-predecessor.md): a power cut soon after `restore` left a configuration that no server could read.
- [new-keys-in-the-old-place](new-keys-in-the-old-place.md): a cluster that was made again waited for less than its predecessor had granted.
- [a-sequencer-that-slept](a-sequencer-that-slept.md): why a session lapses, and counts suspension.
- [markers-that-missed-a-run](markers-that-missed-a-run.md): an old copy passed for verified, and the newest disks for old copies.
- [copies-that-voted-twice](copies-that-voted-twice.md): a clone and its original both counted, and why a view names the copy that it verifies.
- [one-failed-read](one-failed-read.md): an EIO that passed condemned an intact disk.
- [a-hidden-verdict](a-hidden-verdict.md): after read errors, an earlier segment hid the verdict, or was overwritten, and an older log came back.
- [a-copy-from-before-a-rebuild](a-copy-from-before-a-rebuild.md): one old copy stopped the group after a power cut.
- [mistakes-around-a-restore](mistakes-around-a-restore.md): the old key, a cluster that had moved, a foreign donor, and a wrong clock.
- [a-code-that-kept-changing](a-code-that-kept-changing.md): views that failed kept `accept-loss` from being confirmed.
- [accept-loss-with-an-old-file](accept-loss-with-an-old-file.md): **partly open.** It went ahead on replaced machines beside a cluster that served.
- [an-old-machine-hid-its-successor](an-old-machine-hid-its-successor.md): `status` blamed the network while a replaced machine still ran.
- [backup-from-a-lone-leader](backup-from-a-lone-leader.md): without a majority, the last leader gave no backup.
- [what-a-marker-still-knows](what-a-marker-still-knows.md): a machine that had not rebooted knew of lost writes and higher tokens, and nobody asked it.
- [one-wrong-date-of-three](one-wrong-date-of-three.md): **partly open.** With three replicas, one clock moved the tokens ahead, and a restore lowered them.
- [backup-from-a-halted-replica](backup-from-a-halted-replica.md): in an outage, it lacked writes that another replica had.
- [a-backup-from-the-future](a-backup-from-the-future.md): one whose date was ahead could not be restored.
- [a-leftover-halt](a-leftover-halt.md): `halt_at_slot` from an old incident stopped a restored cluster.
- [a-backup-during-a-view-change](a-backup-during-a-view-change.md): it could lack an acknowledged write.
- [logged-but-not-executed](logged-but-not-executed.md): `shorten-wait` overlooked a lease that every log held, and `backup` hung at `halt_at_slot`.
- [a-heartbeat-of-another-set](a-heartbeat-of-another-set.md): after one, a replica never logged a stamp again.
- [a-replaced-machine-that-leads](a-replaced-machine-that-leads.md): **partly open.** `status` blamed an election, and still exits 3, though the cluster serves.
- [a-marker-of-a-later-history](a-marker-of-a-later-history.md): elections ignored it, and `status` judged markers by another rule.
- [a-marker-of-a-set-that-never-granted](a-marker-of-a-set-that-never-granted.md): it stops intact disks. Still open.
- [a-marker-of-another-layout](a-marker-of-another-layout.md): an upgrade misread it, and condemned intact disks.
- [a-restore-that-missed-a-raise](a-restore-that-missed-a-raise.md): a backup from before a raise of `max_ttl` gave a lease two holders.
- [a-founder-that-started-late](a-founder-that-started-late.md): unused disks granted at once what their copies had granted.
- [old-servers-that-a-recovery-missed](old-servers-that-a-recovery-missed.md): `restore` took silence for proof, and no recovery looked at the spares.
- [a-silent-spare-was-a-voter](a-silent-spare-was-a-voter.md): `accept-loss` took a silent spare for an idle one, and gave up the only current disk.
- [a-stray-init](a-stray-init.md): a second set of disks revived a key, and condemned the real disks.
- [a-limit-at-its-old-default](a-limit-at-its-old-default.md): `restore` ignored it.
- [a-backup-with-one-token-twice](a-backup-with-one-token-twice.md): `check-backup` passed it.
- [a-refused-commit-stayed-applied](a-refused-commit-stayed-applied.md): `accept-loss` kept the records that a leader had written beyond its sync point.
- [a-loss-stopped-at-the-hole](a-loss-stopped-at-the-hole.md): `accept-loss` dropped cordons and revocations that a damaged disk had after its first bad byte.

## Keys

- [rotations-that-did-nothing](rotations-that-did-nothing.md): a rotation exited 0 while the stolen key worked, and 3 after it had acted.
- [keys-issued-twice](keys-issued-twice.md): after a loss, a revoked key became another principal's.
- [graces-that-came-back](graces-that-came-back.md): `accept-loss` revived a key whose grace had ended.
- [keys-and-wrong-dates](keys-and-wrong-dates.md): a wrong date revived a key that was rotated out, or wedged `accept-loss`.
- [revocations-skipped-in-silence](revocations-skipped-in-silence.md): `accept-loss` on a second machine did nothing unless the cluster served.
- [lost-revocations](lost-revocations.md): **partly open.** A key worked again if its revocation was lost.
- [a-full-disk-under-the-cluster-key](a-full-disk-under-the-cluster-key.md): a rotation exited 2 after it had changed the file.
- [a-key-from-after-the-loss](a-key-from-after-the-loss.md): **partly open.** `accept-loss` ended it, if a lost rotation's date was ahead.
- [a-grace-from-after-the-loss](a-grace-from-after-the-loss.md): `accept-loss` cut it back after a plain outage.
- [a-line-of-another-shape](a-line-of-another-shape.md): a damaged line in the record of revocations was skipped in silence.
- [a-rotation-that-was-overtaken](a-rotation-that-was-overtaken.md): a killed rotation's record missed a key that was issued meanwhile.
- [a-grace-that-one-date-ended](a-grace-that-one-date-ended.md): `accept-loss` ended a day's grace for an error of ten minutes on one machine.
- [a-change-to-a-namesake](a-change-to-a-namesake.md): a `set-principal` that was held up gave a revoked principal's rights to a new one.
- [a-starved-revocation](a-starved-revocation.md): changes of a quota kept a revocation from being made.
- [the-last-principal](the-last-principal.md): **open.** The 65,535th passes for a key that is not in force.
- [replaced-key-files](replaced-key-files.md): a rotation took a key file from its owner, or replaced another principal's.
- [a-linked-key-file](a-linked-key-file.md): a rotation replaced a symbolic link, and left the old key in its target.
- [a-folder-that-cannot-be-read](a-folder-that-cannot-be-read.md): a rotation ended the old key, and could not write the new one.
- [monitor-visitors](monitor-visitors.md): visitors with no pass crashed the monitor, or shut out its health checks.
- [shared-handshakes](shared-handshakes.md): one principal could take all of a frontend's handshakes.
- [redirected-proxies](redirected-proxies.md): a copy of a proxy's datagram drew its answers away.
- [messages-too-large-to-pass-on](messages-too-large-to-pass-on.md): a forged message aborted the server that relayed it.
- [dead-keys-held-up-a-retirement](dead-keys-held-up-a-retirement.md): a revoked client counted as a user of the old cluster key.
- [a-retirement-that-forgot](a-retirement-that-forgot.md): after a restart, it cut off a client that had just used the old key.
- [two-keys-with-one-number](two-keys-with-one-number.md): a stolen cluster key lived on when a rotation began again from an old file.
- [old-copies-of-the-cluster-key](old-copies-of-the-cluster-key.md): servers that started on an old file took the retired key. One with no disk still does, until it reaches another server.
- [unlisted-servers-and-the-cluster-key](unlisted-servers-and-the-cluster-key.md): a retirement exited 0 without a sequencer that the operator's configuration lacked.
- [overlapping-key-commands](overlapping-key-commands.md): commands that ran at once overwrote each other's key files.
- [calls-under-a-retired-key](calls-under-a-retired-key.md): a proxy that had missed a retirement passed on the old key's calls.
- [retired-calls-sank-renewals](retired-calls-sank-renewals.md): that fix dropped other holders' renewals with them.
- [a-monitor-that-could-not-list](a-monitor-that-could-not-list.md): it served a revoked pass for as long as it reached no client port.
- [old-passes-in-the-next-rotation](old-passes-in-the-next-rotation.md): a monitor on an old file forgot a retirement once the servers had a further key.
- [an-old-key-file-blamed-valid-keys](an-old-key-file-blamed-valid-keys.md): a frontend took its file's word for which keys exist.
- [searches-took-the-monitor](searches-took-the-monitor.md): one queue and one rate served all viewers and health checks.
- [five-principals-filled-a-gateway](five-principals-filled-a-gateway.md): each took seven eighths of what was left.
- [a-flood-of-hellos-from-one-host](a-flood-of-hellos-from-one-host.md): welcomes were not divided among a key's hosts.
- [a-thiefs-member-list](a-thiefs-member-list.md): a proxy now retires its member list with the key that it was told under.

## Failure detection

- [a-returning-standby-complained-too-soon](a-returning-standby-complained-too-soon.md): a standby took "not probed yet" for "serves no frontend".
- [a-long-min-retry](a-long-min-retry.md): **open.** A `min_retry` of 1 s outlasts the timeouts that wait for the retry.
- [an-exit-that-never-happened](an-exit-that-never-happened.md): a sequencer that ran was said to have exited.
- [reads-that-voided-challenges](reads-that-voided-challenges.md): an idle spare made a controller look silent.
- [stranded-clients](stranded-clients.md): clients that could reach only the standby were not served. Their calls now take a detour.
- [adding-a-sequencer](adding-a-sequencer.md): the session flapped between the old sequencer and the new, and leases expired.
- [disk-that-cannot-vote](disk-that-cannot-vote.md): a new disk beside a slow one made the group fail over for ever.
- [hung-leader](hung-leader.md): a leader whose disk hung never stepped down.
- [a-leader-that-succeeded-itself](a-leader-that-succeeded-itself.md): after SIGTERM it won every election for 2 s, while the others backed off.
- [far-newcomer](far-newcomer.md): a replaced disk that was 25 ms away was never admitted.
- [random-lasting-faults](random-lasting-faults.md): a sweep that finds standstills, and six more faults that it found.
- [forwards-and-answers](forwards-and-answers.md): a sequencer that lost only `Forward` or only `Answers` was never replaced.
- [a-slow-disk-behind-broken-links](a-slow-disk-behind-broken-links.md): three ways in which a leader kept a group on a very slow disk, or stopped it for good.
- [a-proxy-stayed-on-a-flapping-link](a-proxy-stayed-on-a-flapping-link.md): the two conditions for a detour never held together.
- [three-slow-seeds](three-slow-seeds.md): **open.** Three mixes of lasting faults in which a call takes over 10 s.
- [a-crash-loop-that-answers-ticks](a-crash-loop-that-answers-ticks.md): a leader that heard no other sequencer never made way.
- [far-replicas](far-replicas.md): **partly open.** A replica that was 25 ms away never fetched a snapshot, and longer round trips kept elections from ending.
- [short-ticks-and-far-sequencers](short-ticks-and-far-sequencers.md): **partly open.** With sequencers 250 ms away, one failover set off others without end.
- [far-from-the-operator](far-from-the-operator.md): **partly open.** The commands never heard a replica that was over 200 ms away.
- [a-slow-donor](a-slow-donor.md): a needed laggard waited 20 s for a snapshot from a very slow disk.
- [a-leader-that-grew-far](a-leader-that-grew-far.md): **open.** A leader that alone is far makes its own failover slow.
- [losses-behind-a-slow-disk](losses-behind-a-slow-disk.md): a leader that got no large datagrams stayed in office.
- [failovers-beside-a-slow-disk](failovers-beside-a-slow-disk.md): three ways in which a slow disk made an outage last over 10 s.
- [a-sequencer-that-missed-its-replacement](a-sequencer-that-missed-its-replacement.md): its frontend kept its clients, and answered none.
- [lossy-sequencer](lossy-sequencer.md): a sequencer that lost 70% of its datagrams stayed in office.
- [hopeless-candidate](hopeless-candidate.md): a replica lost four elections in a row while two sound ones backed off.
- [heartbeats-kept-the-sequencer-behind](heartbeats-kept-the-sequencer-behind.md): one slow save made every heartbeat costly, and the sequencer fell silent.
- [relays-that-fell-behind](relays-that-fell-behind.md): two tests failed on a very busy machine.
- [a-write-with-two-places](a-write-with-two-places.md): a test of the Go window did not wait for a write to leave.
- [busy-leaders-were-deposed](busy-leaders-were-deposed.md): a slot that was slow on every replica replaced the sequencer, and then the leader.
- [failovers-in-overload](failovers-in-overload.md): full send queues deposed the sequencer, a cold start had two elections; and what overload still causes (open).
- [very-slow-disks](very-slow-disks.md): sessions lapsed faster than disks of over 5 s could uphold them (open from 10 s); and late votes undid a lapse.
- [a-run-of-failed-elections](a-run-of-failed-elections.md): no view began for 10 s after a power cut, through 17 elections.

## Operations

- [an-old-proxy-passed-as-healthy](an-old-proxy-passed-as-healthy.md): it refused all records after `upgrade finalize`.
- [a-replaced-machine-passed-for-its-successor](a-replaced-machine-passed-for-its-successor.md): to spares, and with `multicast` to the sequencer.
- [a-new-member-that-missed-a-move](a-new-member-that-missed-a-move.md): its file was from before `replace`.
- [multicast-on-the-wildcard-address](multicast-on-the-wildcard-address.md): the group was on the default route's interface.
- [multicast-and-new-interfaces](multicast-and-new-interfaces.md): a multicast cluster stopped for good after `ifdown; ifup`.
- [false-health](false-health.md): `wait-healthy` approved stops that took the service down.
- [exit-with-a-stalled-log](exit-with-a-stalled-log.md): a server whose log was stalled never exited.
- [monitors-socket](monitors-socket.md): the monitor reported an outage that was not there, or never found its cluster.
- [a-long-list-of-principals](a-long-list-of-principals.md): **open.** With many principals and slow disks, the monitor says that it has stopped looking.
- [rejections-ended-passes](rejections-ended-passes.md): a server with an old key file locked everybody out of the monitor.
- [controllers-and-replaced-replicas](controllers-and-replaced-replicas.md): after `replace` of every replica, a controller killed no frozen sequencer.
- [controller-that-cannot-adopt](controller-that-cannot-adopt.md): it forced several failovers a second.
- [grants-never-handed-over](grants-never-handed-over.md): the bench counted them as lost leases.
- [an-old-holder-that-nobody-remembered](an-old-holder-that-nobody-remembered.md): after the frontends restarted, `add-replica` went through beside a quiet holder of 0.2.0.
- [steps-that-did-not-count-every-server](steps-that-did-not-count-every-server.md): finalize missed an unlisted proxy and a server that went back, and a rotation missed a spare.
- [members-rebuilt-from-a-file](members-rebuilt-from-a-file.md): an older file overwrote addresses and zones, reused a proxy's index, or revived a removed proxy.
- [a-lost-change-that-came-back](a-lost-change-that-came-back.md): after `accept-loss`, a returning replica's list made the sequencers exit.
- [commands-that-trusted-their-file](commands-that-trusted-their-file.md): `move-in`, `revoke`, `cordon` and the monitor failed with an outdated file.
- [spares-with-old-news](spares-with-old-news.md): a spare missed new addresses and zones, and its note was lost or went stale.
- [a-spare-that-dies-as-it-votes](a-spare-that-dies-as-it-votes.md): a replacement raises the majority for a moment (open).
- [a-proxys-index-was-not-reused](a-proxys-index-was-not-reused.md): the log knew a proxy only by its index.
- [disks-restored-by-0-2-never-started](disks-restored-by-0-2-never-started.md): each took all of them for disks of a second `init`.
- [a-removed-replica-held-up-a-rotation](a-removed-replica-held-up-a-rotation.md): steps that need every server waited for one that had left.
- [a-repeated-addition-failed](a-repeated-addition-failed.md): only `add-replica` looked for an earlier run's work.
- [a-slow-disk-delayed-an-exit](a-slow-disk-delayed-an-exit.md): three waits each had their own limit.
- [spares-that-misjudged-their-place](spares-that-misjudged-their-place.md): a spare took an outdated file's word, and a removed one ran on.
- [wait-healthy-missed-a-new-replica](wait-healthy-missed-a-new-replica.md): `wait-healthy` skipped a replica that was added while it waited.
- [wrong-limits-hid-the-marker](wrong-limits-hid-the-marker.md): a failed first start left a blank marker.
- [two-lost-beside-an-old-release](two-lost-beside-an-old-release.md): a replica of 0.2.0 resumed a group that needed `trust-disks`.
- [an-old-watcher-dropped-a-holder](an-old-watcher-dropped-a-holder.md): a change that replaces its own token, in a watcher of 0.2.0.
- [upgrade-status-between-releases-of-one-version](upgrade-status-between-releases-of-one-version.md): a half-done upgrade was called finalized.
- [a-full-cluster-was-never-ready](a-full-cluster-was-never-ready.md): `wait-healthy` never returned at `max_leases`.
- [raises-that-a-recovery-still-missed](raises-that-a-recovery-still-missed.md): a removed replica's disk and a predecessor's record each gave a lease two holders.
- [a-loss-with-long-names](a-loss-with-long-names.md): `accept-loss` aborted.
- [spares-across-releases](spares-across-releases.md): a spare that changed release left a dead voter, and a rotation waited for ever.
- [closed-ports-that-seemed-silent](closed-ports-that-seemed-silent.md): `restore` refused though every old server had stopped.
- [a-disk-of-a-later-version](a-disk-of-a-later-version.md): `init --replica` made a disk that the cluster's release refused.
- [a-key-for-the-mark-of-a-suspension](a-key-for-the-mark-of-a-suspension.md): a key that 0.2.0 wrote for a suspended principal worked.
- [a-roll-back-revived-a-key](a-roll-back-revived-a-key.md): the `accept-loss` of 0.2.0 knew nothing of a later release's revocations.
- [records-that-were-stray-or-unread](records-that-were-stray-or-unread.md): a refused raise left a record of the longest TTL, and `init` read none.
- [a-replaced-machine-that-stopped-elections](a-replaced-machine-that-stopped-elections.md): its pre-vote passed for its successor's.
- [a-cordon-beyond-the-sync-point](a-cordon-beyond-the-sync-point.md): `accept-loss` dropped confirmed writes and ran refused ones; it now holds whatever a remaining log's tail mentions.
- [a-grace-for-a-key-that-nobody-had](a-grace-for-a-key-that-nobody-had.md): after a restore, the second rotation is refused; a fix that was undone.
- [overwritten-bytes](overwritten-bytes.md): a running replica did not notice damage to its files; the scrub, and its cost.
- [a-restore-believed-the-backups-file](a-restore-believed-the-backups-file.md): a restored cluster allowed leases that no record knew.
- [starting-over-on-a-replicas-machine](starting-over-on-a-replicas-machine.md): `init` asked for no word where only a disk had been made.
- [an-edit-before-the-first-start](an-edit-before-the-first-start.md): an edit of `max_ttl` after `init` passed by the record.
- [a-peer-asked-for-a-damaged-entry](a-peer-asked-for-a-damaged-entry.md): a replica with a sound state exited.
- [an-offer-before-the-refusal](an-offer-before-the-refusal.md): `accept-loss` could offer its code beside a live server.
- [a-proxy-that-the-spare-could-not-ask](a-proxy-that-the-spare-could-not-ask.md): a spare never acted after `add-proxy`.
- [a-restore-that-guessed-a-limit](a-restore-that-guessed-a-limit.md): it undid a `set-limit`; and a stopped backup left its draft.
- [files-that-missed-a-move](files-that-missed-a-move.md): commands, monitors and spares did not follow `replace`.
- [files-and-the-logged-members](files-and-the-logged-members.md): a spare's zone and address, a running monitor, and the founders' names.

## Flow control and lease time

- [missing-renewals-raised-no-doubt](missing-renewals-raised-no-doubt.md): **open.** Other callers, gateways, long TTLs and blinking links hide the holders' silence.
- [a-failover-forgot-the-silence](a-failover-forgot-the-silence.md): **open.** A new sequencer awaits none of the holders that are cut off.
- [lost-answers-ended-every-lease](lost-answers-ended-every-lease.md): **open.** A repeated keep-alive renews nothing, and raises no doubt.
- [a-renewal-behind-a-failed-one](a-renewal-behind-a-failed-one.md): after a power cut, a second renewal stayed ordinary although the first had failed, and its lease expired.
- [dead-keys-filled-the-backlog](dead-keys-filled-the-backlog.md): a revoked or rate-limited key expired the leases of other principals.
- [junk-used-up-the-rejections](junk-used-up-the-rejections.md): a host with no key expired the leases behind a NAT.
- [a-late-report-of-a-slow-disk](a-late-report-of-a-slow-disk.md): a delayed datagram made an outage take over 100 ms from a lease.
- [a-flapping-link](a-flapping-link.md): many short outages expired leases that one long outage did not.
- [a-restart-with-fewer-threads](a-restart-with-fewer-threads.md): **open.** Threads that no longer exist slow lease time for 30 s.
- [sessions-drained-leases](sessions-drained-leases.md): **partly open.** Each new session of an outage took 95 ms from every lease.
- [a-pause-looked-like-distance](a-pause-looked-like-distance.md): after a pause of the sequencers, lease time started 160 ms late.
- [a-short-turn](a-short-turn.md): with a small `confirm_within`, a waiter lost its place within 30 s.
- [a-truncated-growing-file](a-truncated-growing-file.md): a replica did not notice the truncation of a file that was still growing.
- [the-wait-for-proxies](the-wait-for-proxies.md): **partly open.** The 30 s ran when they should not, and began again.
- [a-pause-used-up-the-wait-for-proxies](a-pause-used-up-the-wait-for-proxies.md): leases expired if the proxies woke last from a long pause of all servers.
- [proxies-that-the-sequencers-file-lacks](proxies-that-the-sequencers-file-lacks.md): **partly open.** They are not awaited after a power cut, and the runbook left them out.
- [stopped-lease-time-stretches-a-grace](stopped-lease-time-stretches-a-grace.md): **open.** Slow disks or lost large datagrams keep a rotated key alive.
- [a-turn-behind-a-failing-frontend](a-turn-behind-a-failing-frontend.md): **open.** A waiter holds late behind a slow or cut-off frontend, and new proxies draw needless copies.
- [a-turn-during-a-search](a-turn-during-a-search.md): **open.** A waiter that is looking for a frontend holds late, or loses its turn.
- [a-lossy-proxy](a-lossy-proxy.md): a proxy that lost most of its datagrams stayed in service.
- [a-long-search](a-long-search.md): clients tried many dead proxies too slowly, above all when they were short of CPU.
- [rationed-hellos](rationed-hellos.md): a key's rotation expired leases during its grace.
- [one-runner-took-the-rate](one-runner-took-the-rate.md): calls to many frontends starved renewals at one.
- [a-busy-address-and-slow-disks](a-busy-address-and-slow-disks.md): a host's cap on renewals did not allow for slow saves.
- [the-sweep-fell-behind](the-sweep-fell-behind.md): one principal's churn hid another's expiries.
- [a-second-thread-ended-a-place](a-second-thread-ended-a-place.md): asking again cost a waiter its place.
- [late-expiry](late-expiry.md): a busy frontend slowed lease time though it served every holder.
- [slow-but-served](slow-but-served.md): slow disks and a flooded socket delayed handovers, though no holder was at risk.
- [polls-starved-their-client](polls-starved-their-client.md): a client with many waits lost its leases, and could make no other call.
- [bounded-polls-lost-turns](bounded-polls-lost-turns.md): that fix let later waiters pass a client with many waits.
- [polls-ahead-of-renewals](polls-ahead-of-renewals.md): over a low rate, a client's polls still cost it its leases, and starved its reads.
- [a-backlog-of-writes-over-a-rate](a-backlog-of-writes-over-a-rate.md): a client's own costly writes expired its leases, so a batch is bounded in cost.
- [deaf-waiter-loses-its-place](deaf-waiter-loses-its-place.md): open; a waiter that only resolves is taken for dead.
- [turn-given-back-after-an-outage](turn-given-back-after-an-outage.md): the first waiter went to the back of the line.
- [threads-starved-each-other](threads-starved-each-other.md): one client's waits for a name had no order.
- [a-bad-wait-queued](a-bad-wait-queued.md): in Go and Python, a wait with a bad TTL ended as busy.
- [a-burst-that-kept-being-lost](a-burst-that-kept-being-lost.md): a proxy repeats a datagram that is too large for its link, and other calls were lost with it.
- [a-reserve-full-of-busy-answers](a-reserve-full-of-busy-answers.md): at `--max-results`, a holder's own "busy" answers left no room for its renewals.
- [an-outage-that-ended-too-early](an-outage-that-ended-too-early.md): after a power cut, lease time ran while holders searched or queued.
- [a-wrong-mtu-stopped-lease-time](a-wrong-mtu-stopped-lease-time.md): one large call kept every dead holder's lease.
- [a-mirror-behind-a-still-feed](a-mirror-behind-a-still-feed.md): reads took over only after a second.
- [false-alarms-of-lease-time](false-alarms-of-lease-time.md): drained proxies, slow syncs, a blinking link and short pauses delayed every handover.
- [a-flood-with-no-key](a-flood-with-no-key.md): a stranger's datagrams filled a frontend's socket, and slowed lease time.
- [an-outage-used-up-a-grace](an-outage-used-up-a-grace.md): an old key's grace ran while nobody could use it.
- [two-bounds-that-one-seed-hid](two-bounds-that-one-seed-hid.md): an idle client keeps an overload's timeout, which is open, and a mixed flood exceeded its rate.

## Tests

- [checks-excused-late-handovers](checks-excused-late-handovers.md): four checks allowed more than P8a does.
- [tests-left-the-shipped-timeout](tests-left-the-shipped-timeout.md): tests of real processes ran only with a failure timeout of 1 s.
- [more-load-completed-less](more-load-completed-less.md): an overload waited at the frontends, where it drew copies, deferrals and `Resolve`s.
- [a-full-network-stays-full](a-full-network-stays-full.md): after a burst, the clients' copies keep a network's queue full (open).
- [two-false-alarms-of-the-simulator](two-false-alarms-of-the-simulator.md): two checks were stricter than their promises.
- [a-sweep-of-fresh-seeds](a-sweep-of-fresh-seeds.md): no wrong answer, and a leader that was stuck in a rebuild.
- [tests-for-open-bugs](tests-for-open-bugs.md): tests for open bugs that had none, and fixes that were undone to see their tests fail.
- [review-of-keys](review-of-keys.md): each procedure for a stolen key, followed by a reader who did not write it.
- [review-of-libraries](review-of-libraries.md): a second reading of the libraries' fixes, and of the tests that they changed.
- [review-of-detector](review-of-detector.md): the same for the failure detector, against deb9149 in the simulator.
- [review-of-flow](review-of-flow.md): the same for flow control and lease time.
- [review-of-rates-and-lease-time](review-of-rates-and-lease-time.md): an attack on the fixes that followed it.
- [review-of-copies](review-of-copies.md): the same for the rule that a disk and its copy never count together.
- [a-grant-recorded-late](a-grant-recorded-late.md): the audit blamed a grant for a later renewal's belief.
- [review-of-mutants](review-of-mutants.md): four refreshed mutants had become easier to catch.
- [review-of-disks](review-of-disks.md): a lost disk could go back to an older log, in four ways.
- [review-of-commands-and-operations](review-of-commands-and-operations.md): five more bugs, and a verdict on each changed test.
- [results-that-were-dropped](results-that-were-dropped.md): Go's `Transfer` cancelled itself, and an interrupted Python call lost what it had won.
- [revisions-of-an-earlier-cluster](revisions-of-an-earlier-cluster.md): a watcher skipped changes after `init --first`.
- [signals-that-run-mishandled](signals-that-run-mishandled.md): Ctrl-C was swallowed, and a broken log killed the command unwarned.
- [review-of-commands-and-libraries](review-of-commands-and-libraries.md): a fourth reading, mostly of signals and cancellations.
- [review-of-the-core](review-of-the-core.md): the fixes to the lapse, far newcomers and cold starts had brought three bugs.
- [review-of-later-fixes](review-of-later-fixes.md): a reading of the fixes that these reviews made, and of the tests that they changed.
- [review-of-changed-tests](review-of-changed-tests.md): a last reading of every test of deb9149 that has changed since.
- [review-of-recovery](review-of-recovery.md): an attack on "proof or the operator's order", and a verdict on each test that it replaced.
- [review-of-the-gateway](review-of-the-gateway.md): one key could fill a gateway, a body could run as a request, and retries hid a stale grant.
- [review-of-histories](review-of-histories.md): an independent attack on the fixes to disks and histories, and on the arguments that no fix can exist.
- [review-of-blocks-and-run](review-of-blocks-and-run.md): an independent trial of Python blocks, fences and `run`, and of the tests that they changed.
- [review-of-upgrades](review-of-upgrades.md): a lasting outage after a crash during a change, and a test that had been pinned around a livelock.
- [review-of-members](review-of-members.md): an election that lost a saved lease, and three faults after an accepted loss.
- [review-of-the-staged-core](review-of-the-staged-core.md): the staged replica, flat tables and edge against 2b3d9dc; reading ahead starved a read, and a small table forgot replay windows.
- [review-of-keep-alives](review-of-keep-alives.md): three ways for a running holder to lose its leases, and a Python client that outlived its event loop.
- [review-of-streams-and-snapshots](review-of-streams-and-snapshots.md): three ways for a client's own stream of writes to cost it leases or turns.
- [review-of-the-staged-core](review-of-the-staged-core.md): the staged replica, flat tables and edge against 2b3d9dc; a small table forgot replay windows.
- [review-of-reads-and-timeouts](review-of-reads-and-timeouts.md): old round trips made a failover take seconds, and idle ticks lost lease time to slow syncs.
- [review-of-scheduling](review-of-scheduling.md): a preemptor took a member of a granted gang, gangs passed a quota, and the audit named wrong holders.
- [review-of-clean-stops](review-of-clean-stops.md): one late ping made a clean stop count as a crash, and a spare forgot that it was a replica.
- [review-of-compression-streams-and-overload](review-of-compression-streams-and-overload.md): a gateway's watch could begin with stale holders, and a page could join two moments.
- [review-of-away-disks-and-role-keys](review-of-away-disks-and-role-keys.md): empty volumes began a second cluster by themselves, and a proxy's key could do two things too many.
- [second-review-of-scheduling-and-streams](second-review-of-scheduling-and-streams.md): a saved handle could end a running holder's lease, a scan skipped a name, and a mirror named the wrong principal.
- [snapshots-after-a-view-change](snapshots-after-a-view-change.md): a leader resigned to fetch a snapshot that it did not need, and a laggard finished one that it could not use.
- [changes-twice-after-finalize](changes-twice-after-finalize.md): an old read moved a stream on, and its pulls then repeated those changes.
- [promises-that-had-been-narrowed](promises-that-had-been-narrowed.md): an assumption that grew, and expected failures that no known issue named.
- [repairs-filled-the-sequencers-link](repairs-filled-the-sequencers-link.md): a full link dropped stamps, and their repeated repairs kept it full.
