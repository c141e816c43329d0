# Journal

One file for each key decision: the problem, the options, the numbers, and what went wrong on the way.
Each tells how things stood when it was written; [docs/](../docs/internals/architecture.md) tells how they are.
Many figures are from a busy machine, and many options were only reasoned about. The files say which.
[alternatives](alternatives.md) lists the commits that hold the designs that lost. [bugs/](bugs/README.md) has a record of each bug.

Entries from before release 0.5.0 use [older words](layout-and-names.md#old-words-and-new), such as *saved*, *journal*, *belief* and *line*.

## Replication

- [proof-or-order](proof-or-order.md): after a possible loss, disks, silent servers and keys count only with proof or the operator's order.
- [clean-stops](clean-stops.md): a cleanly stopped disk counts after a reboot, beside the peers that it named; and the setting that trusts disks.
- [zones-and-spares](zones-and-spares.md): frontends route clients to their own zone, and a spare does what an operator would.
- [one-fetcher](one-fetcher.md): congestion control for catching up, repairs and backups.
- [lent-log](lent-log.md): a donor keeps the log after a snapshot that it has lent.
- [slow-followers](slow-followers.md): a follower's backlog is bounded by the time to write it, and why a needed laggard does not skip it ([the patch](slow-followers.patch)).
- [what-no-server-can-know](what-no-server-can-know.md): the disasters that servers cannot detect: the arguments, those that were refuted, and the fixes that were declined.
- [view-change](view-change.md): why a new leader takes one best log instead of merging.
- [failure-detector](failure-detector.md): seven rules and one end-to-end signal, in place of ten patches.
- [measured-timeouts](measured-timeouts.md): timeouts that follow round trips, and one kind of backoff.
- [known-issues-by-cause](known-issues-by-cause.md): frontends say when calls keep being lost, and other mends that new formats allow.
- [waiters-are-told](waiters-are-told.md): notices for gangs, turns that outlast a pause, and one state machine for standing in line.
- [doubt-and-rivals](doubt-and-rivals.md): the clock never slows, and an overdue lease yields to a rival that is heard.
- [one-rule-for-lease-time](one-rule-for-lease-time.md): a grace and frontends that log their listening, against the slowdown.
- [needless-failovers](needless-failovers.md): starved and replaying leaders, the order of standing, and the special cases that stayed.
- [survey](survey.md): finding a leader that can serve under a partial partition (since replaced).
- [restart](restart.md): how a replica that may have forgotten gets its vote back.
- [admission-entry](admission-entry.md): why one log entry does not replace the roster.
- [remedies](remedies.md): five remedies for lost disks become one accepted loss, and tokens that follow the date.
- [lost-data](lost-data.md): starts on the wrong directory, returning machines, and going on after saved writes are lost.
- [late-mounts](late-mounts.md): a volume that is mounted under a running replica.
- [generations](generations.md): keeping a replaced machine, a copy and a second `init` from voting, and nobody else.
- [controller](controller.md): a controller that can be killed, paused or cut off.

## Upgrades and members

- [cluster-config-in-the-log](cluster-config-in-the-log.md): the version and the limits are one entry at the start of a view, and how old servers are shut out.
- [changing-members](changing-members.md): replicas join as learners, and the members change at the start of a view, one voter at a time.
- [clients-learn-the-members](clients-learn-the-members.md): the voters travel with each certificate, and frontends tell new clients from old.
- [running-fingerprints](running-fingerprints.md): replicas hash a few rows as time passes, and one that a majority contradicts stops.
- [reports-in-protobuf](reports-in-protobuf.md): orders and reports that other releases can read.
- [golden-files](golden-files.md): how a release's formats and answers are pinned, and how we know that the pins hold.
- [cluster-version-3](cluster-version-3.md): how an upgrade from version 2 is finalized, and why old frontends go on serving.
- [lifting-old-clusters](lifting-old-clusters.md): why one logged entry in its first view lifts an old cluster, and how a new server finds a running old one.
- [clients-one-release-back](clients-one-release-back.md): which old modes of clients and frontends went, and what they had hidden.
- [commands-of-old-releases](commands-of-old-releases.md): which releases' commands a server obeys.
- [golden-files-of-version-3](golden-files-of-version-3.md): how version 3 was pinned, and where the old rules are.

## Speed

- [targets](targets.md): each target, met or missed.
- [scorecard-at-0.3](scorecard-at-0.3.md): every run of the merged whole beside 0.2.0; 750,000 a second holds, and a million does not.
- [scorecard-at-a-million](scorecard-at-a-million.md): the targets timed again, with three runs at a million a second, and what still misses.
- [scorecard-after-overload](scorecard-after-overload.md): the targets timed after the work on overload and execution, with the faults of a million clients.
- [scorecard-at-0.5](scorecard-at-0.5.md): every workload at release 0.5.0, some in turn with 0.4.0, and two causes of the tail.
- [scorecard-at-the-end-of-0.3](scorecard-at-the-end-of-0.3.md): the last timing of both targets, unshortened, with each miss.
- [first-target-beside-0.2](first-target-beside-0.2.md): alternate runs beside 0.2.0, on large and small machines; a proxy's sending thread rests, and two regressions stay.
- [baseline](baseline.md): the commit that later ones are measured against, and its figures.
- [costs-since-deb9149](costs-since-deb9149.md): what the bug fixes after that commit cost in formats, behaviour and speed.
- [latency](latency.md): how the p99 at the peak was brought down from 700 ms.
- [sequencer-threads](sequencer-threads.md): one thread that stamps, and doors that talk to clients.
- [edge-at-millions](edge-at-millions.md): the roofline of the sequencer and the frontends, and what each change gained toward it.
- [frontend-threads](frontend-threads.md): as many threads as the load needs, and which of them spin, sleep or doze.
- [cpu-outside-execution](cpu-outside-execution.md): the rooflines of the loops and the frontends in a real mix; shared frontends, and the holes in a replica's heap.
- [windows-follow-the-rate](windows-follow-the-rate.md): one factor for every window, from what the group has just answered.
- [shares-follow-the-latency](shares-follow-the-latency.md): a slow spell throttled the gateways, and their backlog made it last.
- [parity-for-stamps](parity-for-stamps.md): where a call waits in `region`; parity and shorter rounds both lost.
- [relayed-stamps](relayed-stamps.md): under load a majority gets copies of each stamp, and followers pass them on; five, three and two copies compared.
- [filling-the-link](filling-the-link.md): what filled the sequencer's link on separate machines, and its congestion control.
- [sharing-the-cores](sharing-the-cores.md): 16 cores, and a million a second on 32: fewer busy threads, fresh huge pages, dozing, and the generator.
- [patient-frontends](patient-frontends.md): busy proxies sleep between reads. A sequencer's frontends lost by it a fourth time ([the patch](patient-frontends.patch)).
- [region-at-ten-ms](region-at-ten-ms.md): a million a second beside its generator: the rooflines, cores for the workers, and what makes the tail.
- [spacing-of-flows](spacing-of-flows.md): each hop across zones, and why a lost datagram cost a gateway 8 ms.
- [journal-writes](journal-writes.md): the ways of syncing a write, compared.
- [background-writes](background-writes.md): keeping new segments and snapshots out of the journal's way.
- [lease-tables](lease-tables.md): storing 1.4 million leases without a pause.
- [flat-tables](flat-tables.md): ten million leases: the cost of a request, a restore on all cores, a mass expiry, and default limits.
- [replica-cost](replica-cost.md): what an operation costs a replica, and what limits one group.
- [snapshot-cost](snapshot-cost.md): why a snapshot stalled ten million renewed leases, and how its encoding left the execution thread.
- [slow-spells](slow-spells.md): how a slow disk stalled a million requests a second, and why a large state is compressed.
- [yielding-to-the-voters](yielding-to-the-voters.md): what a lost zone's slow seconds consist of, and which background work gives way.
- [short-paths](short-paths.md): how acquires, releases and expiries came to take half the instructions.
- [one-credit-window](one-credit-window.md): the frontends' credit, a limit only on floods, and the first attempt, which floods and jitter harmed.
- [credit-for-clients](credit-for-clients.md): why more load completed less with many sockets, and the pace and credit that keep an overload in the clients.
- [short-answers](short-answers.md): why a `get` of a name with many holders gives only the first few, and needs no new request.
- [restore-on-all-cores](restore-on-all-cores.md): what a restart with ten million leases waits for, and why replicas take turns at snapshots.
- [execution-cost](execution-cost.md): what a prefetch costs in a virtual machine, and what did and did not make a request cheaper.
- [staged-replica](staged-replica.md): execution as a stage of its own, on a thread only when the loop falls behind.
- [large-states](large-states.md): snapshots, the journal, catch-up and a replica's memory at ten million leases.
- [client-retries](client-retries.md): when to send a call again, which sets p99 under loss.
- [an-idle-clients-dead-frontend](an-idle-clients-dead-frontend.md): the second copy goes to the next frontend, and the client stays.
- [busy-connections](busy-connections.md): asking for a lost datagram, lanes, and a pace for copies.
- [one-client](one-client.md): where a lone request's millisecond goes.
- [hot-locks](hot-locks.md): ten thousand waiters, and what their polls cost.
- [dozing](dozing.md): slowing an idle group down without slowing failover under load (since removed).
- [retry-storm](retry-storm.md): a model of narrow networks, and the storm that it shows on one machine.
- [flow-control](flow-control.md): six rules in place of 80 numbers, their rivals, and the attacks on them.
- [keep-alives](keep-alives.md): one request for 256 leases or places, and why it moves each deadline.
- [reads-leave-the-disk](reads-leave-the-disk.md): linearizable reads on one follower, their invariants, and rarer ticks when idle.
- [watchers-and-lists](watchers-and-lists.md): streams from a follower, pushes from the frontends, and mirrors without a snapshot on any server.
- [frontends](frontends.md): why clients no longer take part in a failover, and how the backlog is served.
- [frontends-on-separate-machines](frontends-on-separate-machines.md): the targets on virtual machines, met and missed, and the rival designs there.
- [separate-machines](separate-machines.md): slow tunnels, deputies that share the clients, and what limits one group.
- [a-million-on-separate-machines](a-million-on-separate-machines.md): the second target on virtual machines in three zones, with a lost zone, a power cut and an upgrade.
- [separate-machines-at-version-4](separate-machines-at-version-4.md): what compact slots gain on a real link, which is still the limit, and what three copies would.
- [where-the-time-goes](where-the-time-goes.md): the main job at full size beside its limit, thread by thread, and with a lost zone.
- [speed-at-0.6](speed-at-0.6.md): the targets beside release 0.5.0, each change's gain, and what stands in the way.
- [lanes](lanes.md): execution on several cores, with results that depend on the log alone.
- [a-cheaper-router](a-cheaper-router.md): a fifth off the router, and why fetching for many slots at once gains nothing.
- [fewer-cache-lines](fewer-cache-lines.md): an index with one cache line for each lookup, followers without threads, and why a better compiler gains little.
- [cheaper-requests](cheaper-requests.md): what a fleet's mix costs the execution thread; refusals on the short path, and seats that are fetched for a whole batch.
- [cluster-version-5](cluster-version-5.md): what version 5 changes, and how 0.5.0 was pinned.
- [cluster-version-4](cluster-version-4.md): what version 4 changes: compact batches, results by place, and the MTU.

## Rival designs, built and measured

- [alternatives](alternatives.md): their commits, the method, and the noise.
- [direct-replies](direct-replies.md): replies straight from the replicas, as in the paper.
- [gap-repair](gap-repair.md): asking, copies, parity, and the paper's stop-and-wait.
- [no-op-storm](no-op-storm.md): 2,700 stamps a second that nobody can recover.
- [vote-before-sync](vote-before-sync.md): what waiting for the disk costs.
- [io-uring-and-offload](io-uring-and-offload.md): the doors' system calls.
- [doors-linger-multicast](doors-linger-multicast.md): threads, batching and copies.

## Failures and maintenance

- [small-mtus](small-mtus.md): every datagram fits an MTU of 1,280, a long message is two sealed pieces, and what that costs.
- [dead-peers](dead-peers.md): datagrams that wait for ARP fill a send buffer, so a stand-in on the same port sends the rest.
- [both-families](both-families.md): clients, servers and commands try every address of a name, and a routed client asks DNS seldom.
- [overload](overload.md): what fed on itself when the load was too much, and what stopped it.
- [overload-ends-by-itself](overload-ends-by-itself.md): windows for shared connections, shedding at the socket, stale requests, and appointments for hellos.
- [a-fleets-restart](a-fleets-restart.md): welcomes on a thread of their own, and a workload with real handshakes.
- [what-a-client-sends-first](what-a-client-sends-first.md): upkeep passes a backlog; the paces and orders that were tried for the rest.
- [backlogs](backlogs.md): a backlog stays in its client during an outage, and leaves in steps; what is left of the herd, the burst and the zone.
- [backpressure](backpressure.md): why the sequencer, and not the replica, slows down for a full journal.
- [crashing-requests](crashing-requests.md): the first way past a request that crashes every replica.
- [killed-servers](killed-servers.md): why a dead process's port stays open, and what huge pages do about it.
- [restart-speed](restart-speed.md): rebuilding a million leases without going deaf.
- [maintenance-under-load](maintenance-under-load.md): what handovers, backups and replacements cost.
- [restore](restore.md): why a restore brings back no lease, and where its tokens begin.
- [host-names](host-names.md): why a name that does not resolve is only a silent server.
- [files-and-hosts](files-and-hosts.md): an own name on loopback, deleted markers, and files as platforms deliver them.
- [kubernetes](kubernetes.md): a disk at a new address, a Service for each server, and throwaway clusters.
- [monitor](monitor.md): metrics and a status page from a process apart.
- [health-checks](health-checks.md): a real read through each address that clients use.
- [the-longest-ttl](the-longest-ttl.md): why no record proves the longest TTL, and every recovery waits for the operator.
- [proof-of-a-first-start](proof-of-a-first-start.md): only a founder's history grants at once and has `init`'s client key.
- [repairing-holes](repairing-holes.md): a damaged disk is rebuilt from its last frames and its peers.

## Leases and clients

- [one-client-core](one-client-core.md): a C interface of call objects, Python as its binding, and a command's start.
- [streams](streams.md): a wider, sliding window for one busy client.
- [work-belongs-from-birth](work-belongs-from-birth.md): Python's blocks record their tasks, and a gate checks each step.
- [fences](fences.md): a kernel timer stops a holder that cannot stop itself.
- [run-container](run-container.md): `run` builds its container after the grant, apart from the wrapper's process group.
- [renewals-by-deadline](renewals-by-deadline.md): why a holder of 100,000 leases lost them.
- [source-ports](source-ports.md): leaving a dead backend of a UDP load balancer.
- [gateway](gateway.md): the HTTP gateway's server, keys and pool of clients, with first figures against etcd.
- [etcd-front](etcd-front.md): etcd's API on a mirror, a late withdrawal that made two holders, and a missed target.
- [gateway-keep-alives](gateway-keep-alives.md): many leases in one HTTP request, and how a caller gives up a wait.
- [idempotency-keys](idempotency-keys.md): a retry through any gateway gets the first result, with no handle in the log.
- [records-in-each-interface](records-in-each-interface.md): idempotency keys on staged commits, whole commits in a stream, and what each interface costs.
- [holders-against-waiters](holders-against-waiters.md): the cases in which P7 or P8 is still broken, and why.
- [dead-waiters](dead-waiters.md): skipping any number of them at no cost, while live ones keep their places.
- [bounded-work](bounded-work.md): the costliest legal requests and ticks, before and after.
- [lease-rules](lease-rules.md): one limit instead of modes, tokens for waiters, and asking twice.
- [watch](watch.md): watches as reads of a bounded history, and prompt expiries.
- [clocks](clocks.md): clocks that NTP does not slew, shown with the real chronyd.
- [client-belief](client-belief.md): what a client believes, and when a lapsed lease may come back.
- [stale-believers](stale-believers.md): forks, stalled logs, a stale `safe_for_ms`, and key rotations.
- [renew-together](renew-together.md): a grid of renewal times, so that a client's leases share datagrams.
- [run](run.md): how `tidelock run` kills a command when it cannot run itself, or hardly can.
- [other-languages](other-languages.md): the Go and Python clients, and the contest that holds them to the rules.
- [go-on-one-loop](go-on-one-loop.md): no goroutine or timer for each lease, and what limits one client's writes.
- [adoption](adoption.md): how a restarted runner keeps its lease, and why a keep-alive's seat was the hard part.
- [cordons-and-preemption](cordons-and-preemption.md): cordons, reservations, conditions and new events, at no cost to other leases or to old clients.
- [who-and-when](who-and-when.md): each holder's principal, host and date in eight bytes, and a trail that says who held a name.
- [gangs](gangs.md): thousands of names that follow one lease, and wait without deadlock.
- [what-lease-time-counts](what-lease-time-counts.md): the rule for lease time, three that lost, and where P7 and P8 conflict.
- [some-of-a-pool](some-of-a-pool.md): any k of 64 names in one step, and why the pool is not in the machine.
- [why-a-lease-ended](why-a-lease-ended.md): the last renewal without storing it, and how a library tells a pause from a cut.
- [many-principals](many-principals.md): what stands between 1,000 principals and 30,000. Not built.
- [anchors](anchors.md): etcd's leases as rows of the record store, the pace of their expiry, and why they wait out doubt.
- [records](records.md): permanent values beside the leases: one guarded commit, pages in slices, and what a loss makes of them.
- [causes-decide](causes-decide.md): how gangs join their lines at once, take turns, and date the changes that they put off.

## Security

- [graces-on-elapsed-time](graces-on-elapsed-time.md): a key's grace does not wait for outages.
- [choice-of-aead](choice-of-aead.md): why AES-GCM, against the first guess.
- [faster-cipher](faster-cipher.md): the same AES-GCM from intel-ipsec-mb, and why it is loaded at run time.
- [connections-without-state](connections-without-state.md): keys that a new sequencer can derive.
- [connection-ids](connection-ids.md): why a connection's id has 128 bits.
- [hashed-secrets](hashed-secrets.md): keeping handles out of journals and backups.
- [role-keys](role-keys.md): keys for proxies and monitors that cannot vote, stamp or give an order.
- [hello-cookies](hello-cookies.md): a second round trip, so that replayed hellos cost honest clients nothing.
- [behind-a-nat](behind-a-nat.md): a client that each sequencer knows by another address.
- [where-limits-are-enforced](where-limits-are-enforced.md): rights in the lease machine, rates at the doors.
- [cost-of-sealing](cost-of-sealing.md): what encryption and junk traffic cost.
- [shared-limits](shared-limits.md): the pools, queues and rates that principals share, and which keep the one rule.

## Testing and measuring

- [promise-check](promise-check.md): the audit passed with every known bug in place; the check that does not, and its runs.
- [attacks-on-the-fixes](attacks-on-the-fixes.md): independent tests of the fixes after 0.5.0, and why so many of those fixes broke.
- [last-attack](last-attack.md): what an independent tester tried on release 0.5.0, what broke, and what is not covered.
- [release-files](release-files.md): a program for other distributions, and the metrics that a report has no room for.
- [reading-the-manual](reading-the-manual.md): where a model that had only the manual stumbled, in a setup, an upgrade and a zone's loss.
- [two-test-commands](two-test-commands.md): what a newcomer waits for, and what only CI runs.
- [flaky-tests](flaky-tests.md): how stalls and stray datagrams exposed the tests that failed by chance, and the bugs behind them.
- [length-of-ci](length-of-ci.md): one queue for the tests of real servers, and a cache for lint.
- [disk-of-ci](disk-of-ci.md): why a whole test run needed 33 GiB, and what shrank it.
- [bugs-found](bugs-found.md): the bugs that the tests found, by kind, with their causes and fixes.
- [frontend-testing](frontend-testing.md): the first fleet in the simulator, and what it found in the first frontend.
- [simulated-fleet](simulated-fleet.md): the whole fleet in the simulator, with the old flow control against the new.
- [flow-control-tests](flow-control-tests.md): the test that fails without each mechanism of flow control, and what became of the old tests.
- [changed-tests](changed-tests.md): which changed tests are weaker, and what they could hide, by a reviewer who wrote none.
- [simulation-results](simulation-results.md): the seeds that were run, and the deliberate bugs that they miss.
- [a-last-sweep](a-last-sweep.md): the fresh seeds before release 0.5.0, and the cause of each failure.
- [model-checking](model-checking.md): how the departures from the paper were made small enough to search.
- [audit](audit.md): real processes under faults, judged by an independent checker.
- [result-reserve](result-reserve.md): a runner that never acknowledged its results slowed all the others.
- [fuzzing](fuzzing.md): the fuzzers and their inputs.
- [load-generator](load-generator.md): offering the load of 30,400 clients.
- [a-million-clients](a-million-clients.md): a generator and a checker for a million clients, and their retry rules.
- [a-generator-that-keeps-up](a-generator-that-keeps-up.md): which side of a collapse gives way first, and what an operation costs the load generator.
- [tuning-etcd](tuning-etcd.md): our first comparison was unfair to it.
- [bench-checker](bench-checker.md): checking millions of answers without a search.
- [lost-leases-in-the-bench](lost-leases-in-the-bench.md): seeing a lost lease with no witness, when a lapse fails a run, and two false alarms under flow control.
- [costs-since-3615f92](costs-since-3615f92.md): `peak-loss` and `region` before and after the fixes of release 0.4.0.
- [counterexamples](counterexamples.md): thirteen executions that broke a draft or a published protocol, and the story that keeps each.
- [testing-one-release-back](testing-one-release-back.md): which earlier releases the tests run, and what became of the tests beside 0.2.0 and 0.3.0.
- [a-generator-of-rows](a-generator-of-rows.md): most simulated clients become flat rows; datagrams are most of what is left; why workers fell behind.
- [two-timelines](two-timelines.md): what crashes and a catch-up looked like at the peak, at aca4107.
- [layout-and-names](layout-and-names.md): the folders of `admin` and `leases`, and why three recoveries do not share one procedure.
