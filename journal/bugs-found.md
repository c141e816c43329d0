# Bugs that the tests found

Two broke what the documents promised of answers and of time, and the audit found both. Of the simulator's, none
broke a promise of safety: nearly all stopped or slowed the service. They are sorted here by kind.
Unless it is the audit, "found by" is one of:

| | |
|---|---|
| a number | A seed. It means something only at the commit that it failed on, a little before the fix. M means [one of a million](#in-a-million-seeds), given less 7,000,000,000; the three after an "and" are from other runs, and whole. |
| a draft | A seed that failed between commits, once [the tests were strict again](#failures-that-were-first-blamed-on-the-simulator). It does not replay. |
| a share | A [near miss](#the-slow-ones-that-were-left): a wait that used so much of its bound, and had not failed yet. |

## A wrong answer

| found by | symptom | cause | fix |
|---|---|---|---|
| the audit | A wait ended as busy or not executed, though others had seen it hold the lease, once even after the call had ended. That broke P4. See [audit.md](audit.md#the-finding). | A waiter that won its turn too late, or never heard whether it had, rejoined the line and forgot that. | It remembers, and ends as too late or unknown (0667674). |

## Client bugs that a review found

The first six gave one lease two believers.

| symptom | cause | why the tests missed it | fix |
|---|---|---|---|
| Beliefs overlapped while chronyd corrected the date. | NTP slews the clocks that leases used by 8.33%. | They made the date jump, and kept every rate within 1%. | [Raw clocks](clocks.md). |
| A forked child stayed safe after its parent had released. In C++ its calls hung. | `safe` did not check the process id. | None forked while holding a lease. | In a child a lease is lost, and calls fail at once. |
| The command of `tidelock run` outlived its lease. | The kill needed the wrapper to exit, and a stalled stderr or a tracer prevented that. | They stopped and killed processes, and SIGKILL always worked. | [The reaper has the deadline too](run.md#a-wrapper-that-cannot-die). |
| A renewal said "safe", and then an earlier transfer landed. | Calls that take a handle knew nothing of each other. | The simulator believes only through a `Holding`, which ends its belief first. | The renewal is refused until the transfer is resolved. |
| Built with Clang, `safe()` was true seconds late. | It read the clock, and then waited for a mutex that was held while reading the key file. | They were built with GCC, which reads in the other order, and no file hung. | The clock is read last. All three clients read the key on a thread of its own. |
| With an empty identity, every Kubernetes candidate led. | An empty holder means a resignation, which succeeds. | Every candidate had a name. | `NewLock` refuses it. |
| One client took two places of a semaphore. At its quota, a holder could not renew. | After half the idle limit, the library replaced an identity that the service still had. | No test held a lease through a silence that long. | [Keepalives](client-belief.md#releases-and-identities). |
| After a 6 s outage, a released lease stayed for its TTL. | The client resolved the release, which barred it. | "Not executed" was a true answer, and no check asked for more. | [A release is sent until it lands](client-belief.md#releases-and-identities). |
| `nohup` did not protect a command. | A blocked signal is delivered even if it is ignored. | None ran under `nohup`. | An ignored SIGHUP is not blocked. |
| An `async with` block resumed three times after its loop had been blocked for a TTL. | The guard was a task, which took three turns of the loop to cancel it. | No test blocked the loop. | The guard is a callback. A step that is already due, as after `sleep(0)`, still runs first. |
| A C++ lease that outlived its client lapsed in silence. | No thread was left to call `on_change`. | The test asked only `safe()`. | Closing puts it in doubt. |
| Not all the holders of a shared name could be read. | `get` gave what fitted one datagram. | The tests' values were short. | `get` takes a token to go on after. |

## Lost data that a review found

[lost-data.md](lost-data.md) has the reasons for the fixes.

| symptom | cause | why the tests missed it | fix |
|---|---|---|---|
| After one start on an empty directory, the intact disk came up lost and its log was erased. | The empty run wrote "lost" into the machine's marker, a lost disk dropped its log, and a missing directory was created. | A wiped disk never came back, and one test required the marker to condemn it. | Only a verified replica moves the marker; a lost disk keeps its log; a missing directory is an error. |
| The same after a start on an old copy. Recovery also overwrote the journal beyond any damage, and all of it if a snapshot could not be read. | As above; unusable files were reused. | They checked that no wrong data came back, and not that the rest was kept. | Such files are renamed. |
| A disk whose fetched snapshot was deleted, emptied or rolled back came up verified, with the entries that the snapshot had superseded below its sync point. | The journal did not record that it relied on that snapshot. | They deleted a snapshot only once the journal was trimmed, and the simulator damaged only bits or whole disks. | Each frame names the snapshot's slot. The simulator damages single files. |
| After `vouch --saved-writes-may-be-lost`, two clients held one name with one token. | The group went on from a shorter log. | Its one test took no lease, and the simulator never loses more than f disks. | A new history, with a restore's token floor and wait. |
| After that `vouch`, nothing was served until the sequencers restarted. | They remembered a session that the log had lost. | That test had only one session. | The new history supersedes every session. |
| A returning old machine let two old copies start a view without a saved write. | It counted as one of the f lost disks. | The simulator counts that as a third forgetting, and the model of generations had no old copies. | It counts as absent. |
| The first leader of a cluster aborted. | The quorum formed before its own promise was synced, so the view gave it no place. | Every simulated cluster begins with all five. | The candidate always gets its place. |
| A second restore of one backup granted a name whose holder still believed. | It waited for the backup's `max_ttl`, which the first restore had raised. | The test restored once, with `--longest-ttl`. | It waits for the longer of the two. |
| A captured `vouch` was obeyed again. | The seal had forgotten its sender after 16 other commands. | The test replayed at once. | Orders repeat a challenge. |
| With one machine dead and two rebooted, `status` advised `vouch`. | It did not know that an empty replica ends the wait. | The test expected that advice. | It advises the empty replica wherever that makes a quorum. |

## Outages that no rule noticed

| symptom | cause | why the tests missed it | fix |
|---|---|---|---|
| A leader whose large datagrams were lost stopped the service for good, while `status` said "serving". A sequencer with that fault was not replaced either. | Saved slots counted as progress. Nothing watched answers. | Such faults came only in storms, and storms heal. | [One end-to-end signal](failure-detector.md), and faults that never heal. |
| A sequencer that the proxies could not reach was never replaced. | Its own ticks were still answered. | The same. | Standbys pass the frontends' complaints on to the leader. |
| A frontend whose forwards were always lost kept its client for ever. | It dropped the call before it had noticed its own stall. | The same. | It keeps a lost call until half a second after that. |
| With calls slower than `client_idle`, a C++ client registered for ever, and its write never ended. | Each keepalive came too late, and the write waited for one. | It takes a rare seed with a very slow disk. | After a failed keepalive the first write goes at once. |
| Five equally slow disks changed the view every few seconds. | Timeouts ignored how long a write takes. | Only one disk was slow at a time. | Replicas report their write times. |
| A sequencer was replaced for a clock error that had ended 4 s before. | The verdict compared two whole intervals. | It only cost time. | Each of the four latest periods must disagree. |
| `status`, `wait-healthy` and `/readyz/all` approved a standby that reached no replica, and a cluster that answered or granted nothing. | They asked only who was running. | No test cut a standby's links. | Sequencers report their links and their answers. |
| At a slow `catch_up_bytes_per_second`, a laggard never finished a large snapshot. | It took the pauses of its own pace for the donor's silence. | The seeds' snapshots are small. | A donor is silent only while a request is open. |

## Replicas that died in a loop

| symptom | cause | why the tests missed it | fix |
|---|---|---|---|
| Under a heavy but legal load, replicas exited together, and again at every restart. | Nothing slowed the log, and a full journal was fatal. | Every cluster test raised the bound out of reach, and the one unit test expected the exit. | [Backpressure](backpressure.md). |
| After a restart the journal kept segments that its snapshot covered, until the next snapshot. It also kept those of entries that a view change had dropped. | Only a new snapshot told the journal what to trim. | With no bound, it only wasted space. | Recovery trims, and a synced write releases what it dropped. |
| A request that crashed the state machine killed every replica at every restart, and no log named it. | The request is in the log. | No test had such a request. | [Skipped requests](crashing-requests.md). |
| A power cut just after `init` could lose the configuration or the keys. | Their new directory, and the configuration's name, were not synced. | No test could see any sync: `kill -9` keeps the page cache. | `tests/durability` recovers from only what was synced. |

## What the bench could not see

A review found these by planting bugs in the servers. The bench's tests had only ever run it against a correct
server, or on histories written for the rules that it had. `tests/planted` now runs it against seven bugs.

| symptom | cause | fix |
|---|---|---|
| A server that rejected every acquire scored 100% completed, and exited with 0. | Any saved result counted, and the sample of preloads was printed but not judged. | Errors do not complete; `outcomes`; `preload_missing`. |
| Leases that lasted an extra hour gave no violation, and a better expiry lag. | Nothing bounded a lease's life, and only waiters that were granted counted. | `late_expiry`; waiters that give up count. |
| 512 holders stopped being `safe()` in an outage, and none was reported. | Only leases that the service had ended counted. | `beliefs_lapsed`. |
| With the generator stopped for 1 s, automatic renewals had a p99 of 9 ms. | They were due when they were sent. No standard workload had any. | They are due when their timer should have fired. |
| `bench-merge` printed thousands of false violations. | It took the clocks' uncertainty on trust, and they had drifted 60 ms apart. Its test ran on one clock. | It [measures the clocks](bench-checker.md#several-clocks). |

## Attacks and outside faults that a review found

| symptom | cause | why the tests missed it | fix |
|---|---|---|---|
| A client was granted a lease that another held. | A second public key with its 64-bit connection id owned its identity, and planted a stored result. | The collision was a documented limit whose consequence nobody had tried. | [Ids of 128 bits](connection-ids.md). |
| A handle from a backup released a live lease, after every key had been rotated. | The log and the state held the secrets themselves. | The tests looked for secrets in answers and output, not on disks. | [Only hashes reach the log](hashed-secrets.md). |
| Two replayed hellos kept a principal's new clients out. | They evicted each other from a direct-mapped replay cache. | The test replayed one hello. | [Cookies](hello-cookies.md). |
| One request without a pass crashed the monitor. | The HTTP library matches `Range` with a recursive regular expression. | The tests sent a short `Range`, and ran with 8 MiB stacks. | The library sees no header but `Authorization`. |
| A key file that hung stopped every server. | Each port polled the file on its serving thread. | No server's key file ever hung. | Servers follow it on a background thread, with the C++ client's code. |
| One runner that never acknowledged its results made a holder on another host lose its leases. | At the principal's quota of results, each of its clients ran one write at a time. | The test checked only that other principals were unharmed. | [A reserve for each client](result-reserve.md). |
| A flooding runner made the holders at its own source address lapse by up to 3.2 s. | A host's calls shared one queue, which was served in order and refused as a whole. | Every test's flood came from a host of its own. | [A host's connections take turns](../docs/internals/frontends.md#the-six-rules), and each is refused and deferred by its own queue. |
| One missing DNS record stopped every command and every restart. | Parsing the configuration resolved every name. | Every test used IP addresses or `localhost`. | [Names are followed in the background](host-names.md). |

## A log that was not the saved one

| found by | symptom | cause | fix |
|---|---|---|---|
| 1289 | After a restart, a replica's log differed from the saved log below its sync point. | It had fetched a snapshot over a log that had diverged, and those entries stayed in its journal. The snapshot was then corrupted, and recovery fell back on an older one and those entries. This came with keeping a lost disk's log, a few commits before. | With a corrupt snapshot, the entries are kept but the sync point and the last normal view are not. |

## Clients that retried too late, or differently

| symptom | cause | why the tests missed it | fix |
|---|---|---|---|
| After an outage, 10% loss killed leases of up to a second. | An answer that had waited out the outage was taken for a queue, and the next retry came a second later. | No test had loss after an outage. | The frontend's echo leaves its own delay out of the round trip, and a backoff ends at 250 ms. |
| Go and Python sent a write that found no room again every 10 ms, and their backlogs had no bound. | Two fixes were made in C++ alone. | The shared vectors covered only the arithmetic of delays. | Both are ported. All three clients play [the same scenarios](../tests/clients/scenarios.txt) of retries, and each has the same tests of its window. |
| A burst of 1,000 unanswered calls got 1,000 early retries from a budget of 16. | The budget was checked when a call was first sent, and spent only later. | A scenario expected exactly that, as "the budget never goes below nothing". | The budget is checked and spent when the copy falls due. |
| A client that had been paused could wait 1.5 s to retry. | It read old datagrams, and took their age for the round trip. | The scenario checked the cap of 500 ms, and not what that leaves of a TTL of 3 s. | A round trip counts as 100 ms at most and a wait as 250 ms, which gives a renewal five tries. |

## What operators could not see of the frontends

| symptom | cause | why the tests missed it | fix |
|---|---|---|---|
| `retire-cluster-key` would cut off clients that used the old key through a proxy. | It asked only the sequencers. | No test of keys had proxies. | It asks every frontend, and waits while a proxy runs that its file does not list. |
| A fleet could be held to its rate with no metric or alert. | Only refusals were counted, and a host's short queue is never refused. | The tests had one client with many calls. | Calls that wait for the rate count too, and the alert pages. |
| A client that was over its connection's rate did not make its principal look busy. | The ranking used the demand, which leaves those calls out. | Nothing showed the ranking. | It has a count of its own, over a second. |
| The alerts for refusals grew deafer with each proxy. | They took the largest rate of one server. | Their tests had one server. | They take the sum. |
| Under injected faults, proxy 11 and above indexed past the table of loss runs. | The index was the XOR of two stations, which stays in range only if their number is a power of two. | No sanitized test had so many proxies. | The index is their sum, modulo that number. |
| `replace` refused to go on until the proxies had the replica's new address. | It walked over all servers. | No test of it had proxies. | It skips proxies, which send nothing to replicas. |

## The frontend's first tests

It was new, so no test had missed these. [frontend-testing.md](frontend-testing.md) has the figures.

| symptom | cause | fix |
|---|---|---|
| A principal that was over its rate got reads through, and no renewals. | A node of the fair queue got a fresh quantum whenever it was unlinked, which a rate does after every call. | The parent counts rounds. |
| One flooding host made every other client wait up to 500 ms to retry. | The advice counted the time that the flood spent in its own queue. | That time lengthens only its own connection's advice. |
| Clients took over a second to leave a deposed sequencer. | In a stall it advised a wait as long as the stall. | At most 50 ms. |
| A saturated proxy sent more deferrals than answers, and a holder lapsed in a burst. | Each waiting call was deferred in its own datagram, five times a second. | A connection's deferrals share a datagram. A long, standing queue is deferred once. |
| Under a backlog, a longer round trip cut the throughput in proportion. | The window took all delay for a queue at the sequencer. | It covers a third of the excess. |
| After an outage most clients stayed on the sequencers' machines for 5 s. | The list of frontends had not changed, so they were sent no route. | The digest changes after a stall. |

## Frontends on separate machines

[frontends-on-separate-machines.md](frontends-on-separate-machines.md#what-these-runs-found) has the figures.

| symptom | cause | why the tests missed it | fix |
|---|---|---|---|
| Sixteen proxies carried less than eight. | Under loss the usual round trip is a multiple of the least, and the window did not cover it. | On one machine the least round trip is far below the window's slack. | The window covers three least round trips. |
| After the loss of a site, its proxies' clients were slow for up to 3 s. | The new sequencer published a new digest for a list that still named the dead proxies. | None looked at the routes that a new sequencer gives out. | No list is published while one of its frontends is silent. |

## Waiters, costs and keys that a review found

| symptom | cause | why the tests missed it | fix |
|---|---|---|---|
| An election had no leader for a minute. | Each of 120 dead waiters kept its place, and then took a turn of 500 ms. | No test had more than one dead waiter in a line. | [The line skips silent waiters](dead-waiters.md). |
| One legal request took 322 ms, and one tick 206 ms. | A hash that was only seeded, walks over all of a name's holders, and budgets that counted names. | The benchmark measured the fleet's mix, and no worst case. | [Bounded work](bounded-work.md). |
| A revoked key kept its identities, results and places. | A denied write still extended its client's deadline, and nothing ended a place. | The tests asked only whether the key was denied. | [They lapse](where-limits-are-enforced.md). |
| `client.key` locked the operator out. | It had no quota, and the operator needed a row in the same table. | No test filled that table and then administered. | A reserve, and the usual quota for `default`. |
| `set-principal --read` took a fleet's leases away. | Any right that was given replaced all the others. | The test only ever widened a right. | Rights are added, and dropped only by `--drop`. |

## Lease time that ran on

| found by | symptom | cause | fix |
|---|---|---|---|
| the audit | An outage cost a lease 600 ms, where the documents said 100 at most. | The sequencer stamped on for half a second. Those stamps were saved in the end, and their clock readings counted. | The clock in the stamps stops 95 ms after the last save (c6077b7). |

## A vote lost without need

| found by | symptom | cause | fix |
|---|---|---|---|
| M 178365, 141309, 398223, 587933; 277405, 37191, 38040, 706060, 772139, 772811, 946634 | A verified replica became lost. In the last seven, with other disks lost as well, **the group stopped for good.** | The leader admitted a newcomer that had gone, on its last report or a delayed one. That raised the generation over the verified replica that now held the place. | Not if another incarnation has promised there, or has answered a later sync (05d3390). |

That fix only narrowed a window. [Generations](generations.md#not-unseating-the-innocent) tells how it was
closed, and of two more bugs that reading turned up there.

## Leaders that could not serve

Seeds 11473, 9471 and 8687 were run with the partial-partition trial forced.

| found by | symptom | cause | fix |
|---|---|---|---|
| 2350 | A leader that no majority could hear stayed in office, and ignored the only candidate. | A deaf follower keeps reporting, and that counted as support. | Support is an answer to a new sync (47f5d54). |
| 1637, 2968 | Under a partial partition a leader swapped sequencers for ever, or skipped every stamp, and nobody objected. | Followers judged a stall, but every renewal and session restarted their clocks. | Two patches (3fe85dd, 1a4c87f), later replaced. |
| 29673 | The same, with a follower that could hear the leader but not be heard. | It never got the view's log, and only followers with the log judged stalls. | A third patch (f8d8fff), later replaced. |
| 11473, 9471 | The same again; and elsewhere a working leader was challenged every second. | A follower that cannot hear the sequencer cannot know whether it is stalled. | The three patches went. The leader judges its own stall and steps down; followers only say whether they hear any sequencer (f4abd1d). |
| 8687 | Two useless leaders took turns for ever. | Candidates that cannot hear each other stand at once, and the higher index wins. | A leader that stalled goes last for a while (ae5e9a1). |
| a draft, **no story** | Under a partial partition, one useless leader won every election. | Each replica waited its turn in its own timeouts, and the useless one had the shortest. | All use the least timeout, and whoever failed last goes last. |
| a draft, **no story** | Two candidates that no majority could hear took turns for ever. | Only failed leaders stood back. | Failed candidates do too. |
| M 321780, 586740; and 62035843329564100 | A partial partition took more than 10 s. | Each donor out of reach cost four timeouts, and each useless leader six. | A silent peer costs two heartbeats, and there is a [survey](survey.md). |
| 88% | With a very slow disk in a bare majority, three candidates in turn timed out. | Each gave up on a promise that was being synced, and the next had to wait for another write. | The promiser says that it is syncing, and the candidate waits. |
| 9200927903 | A candidate fetched the best log for ever, and the group stood still. | The machine that had that log was swapped for its predecessor. Each fetch failed at its last digest and began again, which counted as progress. | Only getting further than before is progress. |

## Sequencers that stayed, or came back

| found by | symptom | cause | fix |
|---|---|---|---|
| 582 | A deaf sequencer was never replaced. The leader renewed its view 70 times instead. | Promising the renewal restarted the clock by which deafness is judged, so the candidate saw no reason to open a session. | The leader's verdict stands once it renews (ad4ce8a). |
| 98% | A sequencer with a bad clock was replaced, and at once came back. | An order to take over a session that did not exist yet had waited for it. | Such an order lapses in a second. |
| 94% | With a very slow disk in a bare majority, an election was followed at once by a renewal. | The candidate doubted the sequencer's clock, but only a leader acted on that. | The candidate opens the session. |

## Laggards that repaired too slowly

| found by | symptom | cause | fix |
|---|---|---|---|
| 538 | A follower 400 slots behind never caught up. | Repair was timed from the first ask. Where that always fails (the sequencer no longer has the stamp, or the first peer is dead), each wait counted as distance and lengthened the next, up to the failure timeout. The seed's tiny window was also to blame, but in the story the laggard is 2,800 slots behind without the fix and under 10 with it. | Only the sequencer's answers are timed (2c06dca). |
| a draft | "One troubled follower" changed the leader. | Another was still 370 slots behind, and the simulator had called it caught up. | Laggards gain faster, and `settle` now also demands that they be within 16 slots. |
| a draft, **no story** | With that stricter `settle`, 5 of 14,000 seeds never caught up. | A follower logs only one buffer beyond what it knows to be saved, and learned that once a heartbeat. | It reports when it is full, and the leader tells it at once. |
| M 231716, 441322; and 8000013814 | A laggard adopted a log of 10,000 slots or more, two at a time. | Window and pace stretched only with a sequence that grows, and a view's starting log does not. | The window covers half of what is left, and an adoption's pace follows the live log. |
| M 572006; and 56994084719433680 | Two laggards repaired gaps a few at a time. | Each window was first asked of the other laggard, or of the sequencer, and waited for in vain. | The same window, and the peer that answered last is asked first. |
| 41% | A laggard repaired 32 slots in 200 ms. | It asked the sequencer for more than that keeps, and paid a full datagram of its pace for each vain ask. | It asks the sequencer only for what that can have. |
| 34% | A laggard repaired at a fraction of its pace. | Within 4,096 slots it counted as voting, and dozed with the group. | It dozes only when it is level. |

## Laggards and snapshots

| found by | symptom | cause | fix |
|---|---|---|---|
| a draft, **no story** | Three laggards waited 20 s for each other's snapshots. | A replica that was fetching one still promised to take one. | It does not. |
| a draft | A bare majority waited 10 s for its laggard. | Each dead donor cost four grown timeouts. | Least timeouts, until a transfer has begun. |
| a draft, **no story** | A laggard fetched snapshots for ever. | Each was out of date, by more than its buffer, when it came. | Each that follows within a second comes twice as fast, up to 16 times. |
| M 36746, 287068, 375560 | Two laggards fetched snapshots for ever. | Each asked the other first, every time, and the wait made the snapshot too old. | A repeated fetch begins with the donor that answered (60137ec). |
| M 635167 | A laggard fetched 52 snapshots or more. | Two chunks at a time took so long that the peers had trimmed what came next. | The window covers half of what is left, as above. |
| 310 | For one turn, a replica reported a state that its log no longer led to. Nothing used it. | A fetched snapshot was taken in after the executor's turn. | It is taken in before (24eecc1). |

## A backlog that fed on itself

| found by | symptom | cause | fix |
|---|---|---|---|
| 121519 | After a flood, a healthy but slow group never worked off its queue. | Every retry joined the queue behind its own first copy. 200 calls became 2,325 requests in the story that now tests it, and 297 after the fix. | Behind a backlog, a copy of a waiting request is dropped (0851ccc). |

Still open: a retry of a request that is stamped but not yet saved can be stamped again, which wastes a slow
disk's time; and though [renewals now go first](overload.md), the queue's delay has no bound.

## Newcomers that starved behind slow disks

The seeds are of 8e5134d. Stories missed these because their slow disks met large windows, or no other client.

| found by | symptom | cause | fix |
|---|---|---|---|
| 9400814709 | A call took 30 s, while the group answered others every 1.4 s. | Every frontend was stalled and dropped calls while its window was full. The room that an answer made went to the busiest host. | A host with no call at a frontend may add one. |
| 9400152310 | A newcomer was refused for 9 s. | Costly calls overshot a small backlog, which left no space for an empty queue. | The same. |
| 9400116802 | Each call took four writes in place of two. | The frontend's own request for the principals cost more than a small window, and was nearly always in flight. | The operator's calls that need no room in the window take none. |
| a draft | Only the operator was served. | The operator kept one `List` in flight, which cost more than the window. | The same. |
| a draft | A trial that is meant to have no load had some. | The trial was wrong. Calls that ended after the workload had stopped won leases, which were then renewed. | The workload drops those leases too. |
| 9400965823 | No view started after a storm. | The trial was wrong. Its operator looked for former holders once, just before a replica installed the view that replaced one. | The operator keeps looking, within the same bound. |

Not mended: under load, 17 of 4,000 trials of equally slow disks
fail. (`431d031` took the load out of that trial, which only hid them. The load is back.) In 10 the leader changes. In the one that was read, it stepped down for its disk while it wrote 23 entries into
4 KiB segments, and its followers wrote fewer at a time. In 7 a call takes over a minute, with a configured
`capacity` of 1,000,000: the windows then hold a queue that such disks take tens of seconds to write.
The window's slow start mended one such seed, 4831. The 4,000 trials were not repeated.

## Slow recovery from a lasting fault

With any one lasting fault on one server, service must be back within 2 s. At 8e5134d, 20 of a million seeds
took longer. The stories had missed each cause, because they start from a cluster with no history and
use the default timeouts. Each fix now has a test in `failover_test.cc` or `health_rules_test.cc`.

| found by | symptom | cause | fix |
|---|---|---|---|
| 9400421869, 9400475790, 9400715934 | A leader stepped down for `no_answers`, and was elected again. | The other replicas had failed in the storm before, and had longer backoffs. | Their wait is capped below that leader's. |
| 9400296410 | A leader that got no large stamps stayed for good. | Back-pressure held each retry for longer than `loss_interval`, so the losses never counted as steady. | A run of losses lasts while a batch as large is open or next in the queue. |
| 9400490582, 9400605106, 9400667402 | The leader ignored the frontends' complaints for 3.2 s. | Any view for `no_answers` started that pause, even if the sequencer had stayed or an operator had brought it back. | Only a present session that was opened for `no_answers` does. |
| 9400091479 and 8 more | Recovery took 18 timeouts. | A client stalled three frontends in turn, and each waited as long as a failover may take. | A frontend that keeps losing one call stalls in half the time. |
| 9400232584, 9400724918, 9400790105, 9400812180 | Calls were queued, or refused for 200 ms at a time, while the group was serving. | The trial's fault. It counted overload against the bound: a backlog of 32 holds one of its three lists. | With such a backlog it sends them one by one. The trial still has overload, so a few seeds in a million may fail like this. |
| 9400556407 and 2 more | The trial of an outage threw an exception. | The trial's fault. It assumed that its first acquire was granted, but under overload the client's identity expired first. | It asks until it has the lease. |

## False alarms

### By the simulator

| found by | symptom | cause | fix |
|---|---|---|---|
| a draft | A former machine "lost more trust than it must". | The simulator's fault: it took a vote in a stale view for proof that the machine had not been replaced. | Only a vote in the newest view is. |

### By the bench

| symptom | cause | fix |
|---|---|---|
| One `reentered` in a run from four load machines. | The checker's. That rule compared two machines' clocks without their uncertainty. See [separate-machines.md](separate-machines.md#bursts). | It allows for it, as the others do (ec4f8b5). |
| A run of `overload.toml` that collapsed reported 440 violations. Their kinds were not captured. With the result table cut to 1,500 entries, a 5 s run gave 19; the ten shown were all `token_out_of_order`. | The bench's recorder, not the service. With a full result table, one copy of a write is told to come back later while another copy is executed. The recorder began a new record at the client's next call, so the grant seemed to have been asked for after it was made. | One record from the first send on (26df74c), which the failed run lacked. No rule changed: `recorder_test.cc` shows that a token from before the first send is still caught. With the fix the same run gave none. That the 440 had this cause is an inference; a later full-size run, which also collapsed, had none. |

## Failures that were first blamed on the simulator

Five times a failing seed changed the test and not the system. Each change was reviewed afterwards.

| the change | reproduced | verdict |
|---|---|---|
| The 10 s bound on progress became 30 present timeouts if longer, and 900 least timeouts for a leader's slow disk. | 109026 and 126054 fail at ae5e9a1. 10178 passed at the three commits tried. | **The system's fault.** Real faults grew timeouts 32 times, for a minute. Now false alarms grow them 4 times at most, only view changes that time out go further, and each calm second halves them. The flat 10 s is back. |
| Windows of 2 slots and a pace of 200 KB/s went, and the load was cut to fit the window. | With them (and the flat bound) back, 38 of 3,000 seeds failed. | **The system's fault.** Every slot cost a full datagram, and pace and window were fixed. Now a slot costs its size, and both stretch with the live rate. The old plan is back. |
| The trial of a slow disk in a bare majority lost its load. | 1000597 fails at 0851ccc. | **Both.** The system starved a newcomer at a full queue, and each candidate had to learn patience alone. With those fixed, 7 of 4,000 loaded trials still failed, all with writes of 540 or 720 ms: 10 s is then 14 to 18 writes, and elections and the backlog used them up. Now three trials: a write of one timeout, with load, in 10 s; of three, once the workload's calls have ended, in 10 s; and of three, always with load, in 60 s. **That last bound is wider than the original.** |
| The checker let a replica write on its own log below a fetched snapshot. | No: 1088903 passed or hit another fault of the checker at the commits tried. Judged by reading. | **The test's fault**, since recovery drops such entries, but the correction allowed it at any time. Now only until the replica has noticed the snapshot. |
| Watches from random revisions left the workload. | They crash the checker (`map::at`) at cfd8c94's parent. | **The test's fault**: it knows only places that some answer gave. The checker has since learned to judge those, and they are back. |

The changes to the audit, the command tests and the bench's tests were read too, and loosen no bound.

## How sure the fixes are

A fix changes the course of a run, so a seed that passes afterwards proves little. A story that fails
without the fix proves more. `tests/sim/progress_test.cc` keeps four of the earliest bugs as such stories.

Thirteen fixes with stories were later taken out one at a time. Three stories still passed, since newer code
covered for them: standing back after a stall, timing only the sequencer's answers, and the reserved place in
a full queue. Each has a story again that fails. Five fixes had no story then. The faster
fetch and the full follower have one now, and the [failure detector](failure-detector.md) has replaced the least
timeout and the failed candidate. **The promise of a snapshot still has none.**

### In a million seeds

At 5ba4907, 20 failed, all on progress or on a vote lost without need: 11 lost a vote, 3 fetched snapshots for
ever, and 6 were slow. In each of the first two groups two seeds were read, and the rest were put there by their
last state and by passing now.

The six slow ones were mended together with three other seeds: 8000013814, and 56994084719433680 and
62035843329564100, which still failed at 8a44d56. Each of those fixes has a story in `laggards_test.cc` or
`progress_test.cc`, which was run with that fix alone taken out, and failed. 441322 and 586740 were not read,
only seen to end like their neighbours.

### The slow ones that were left

Seeds that fail once in a million are a slow way to learn. A scratch build printed every wait that used a
quarter of its bound, and could force one trial with the worst settings. That found the five near misses above.

The very slow disk in a bare majority is still the nearest, and [one seed in three million](simulation-results.md)
went over. Its 10 s are 14 writes, and the worst of 20,000
forced trials took 11, with a change of session in the middle. One leader with a slow disk stayed for 4.9 s, while its
two followers suspected it only on and off. Dozing was blamed, wrongly it seems: a change on that account
made no difference in a story, and went again.
