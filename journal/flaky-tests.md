# Tests that failed by chance

**The problem.** `make test-all` passed at 4fa0c282 on one machine, and failed twice on a slower one. Both failures were bugs in the product.

**How we looked for more.** Plain repetition found little, even with the suites side by side on ten busy cores. Two small `LD_PRELOAD` libraries, which we did not keep, found more for less CPU:

- *Stalls.* Each process slept after `epoll_wait` at random moments: for 60 to 300 ms every 5 s, or for up to 700 ms every 8 s. This causes the failovers that a busy machine causes.
- *Strays.* Half of the new UDP sockets on 127.0.0.1 or the wildcard address got one datagram at once. Without the library, that happens when a server answers the port's last owner late.

| found by | cause | fix |
|---|---|---|
| CI's fuzzer | A prefetch added an offset to a null pointer. GCC's UBSan allows that, and Clang's does not. | Prefetches compute in integers. |
| CI | The C++ client warned of a refused key file before failed calls could repeat the reason. Go had the right order. | It warns afterwards. |
| load | In an outage a client changes its port, so a frontend rejects its next datagram. A call that timed out just then blamed the key. | In C++ and Go, only a rejected hello blames the key. |
| stalls, strays | `restore` took any datagram on its socket for a server of the old cluster. | It counts only rejections of its own probes. |
| load | Ctrl-Z just after `fg` discarded the SIGCONT that `run` had yet to relay, and the shell hung. | The relay sends SIGCONT before each SIGTSTP. |
| load | In Python, a transfer's answer could come before the loop's next turn. The end of another block then cancelled a task that was about to get the ticket. | Such a task's stop waits a few turns of the loop. The gate still stops it once it is unsafe. |
| one of 16 brief runs of a fuzzer, and not a run of 10 minutes | The snapshot's fuzzer damaged a stored result, and then failed to decode it when a retry got it back. | It expects those bytes back unchanged. Checksums guard a real snapshot, and decoding every result would slow each restart. |
| stalls | Tests assumed that no failover happens by itself, or that every server answers `status`. | They wait for a leader, a standby or all reports, or they set a failure timeout of 1 s, as their neighbours do. |
| strays | Tests' own sockets and relays took a stray for an answer. | They have a loopback address of their own, or check the source. |
| load | Two tests' relays held up a handshake until its cookie was stale. | They hold up only answers. |

**What we left.** With stalls of 700 ms, the clients' contest once took over a minute to get through the death of every proxy. That fits a
[known issue](bugs/the-wait-for-proxies.md#still-open-a-standby-can-wait-again), but we did not prove it. `bg` and then a read from the terminal could lose a SIGCONT as Ctrl-Z did. We did not see it, and the same fix would misreport repeated SIGTTINs.

**The length of the run.** The sanitized sweep ran on eight threads for 591 s, the last 180 s with most cores idle, so it now takes 16 threads for the same seeds.
By a sample of 16 files, clang-tidy took 5,000 CPU seconds. With most checks on the files of a unity build it takes 4,150. Three quarters of that is parsing and the static analyzer, which ignores included files.

## A second refusal

CI then failed twice more, at 6b045708. One failure was a wrong upgrade trial, which 97a2ec36 mends. The other was `Address already in use`, when a test started its cluster again.

**The cause.** Our first guesses were wrong: two tests that drew one address, and a wildcard bind. The port was the test's own sequencer's. A `Tether` waited until its
processes had closed their end of a socket pair. But a dying process releases its descriptors one by one, and may release that one before its ports.
Sequencers are the test's grandchildren, so nothing else waited for them. A tether now waits until each process of its group has exited.

**Classes that we removed by construction.**

| class | change |
|---|---|
| One test meets another's port, late datagram, abstract socket, leftover process or reused pid. | [`tests/support/apart`](../tests/support/apart) gives each test its own network and PID namespaces. |
| A server runs on after SIGSTOP was sent. | `LocalCluster::pause` returns once it has stopped. |
| Simulators and lint take the CPU from real servers. `nice` does not act across autogroups. | `tests/run` ends them before the first server starts. That lengthens the run. |
| Write-back stalls `fsync`. A probe's write took 3.4 s, half a minute after the tests of `tidelock run` began to copy a sanitized program of 220 MB each. | Those tests link it. `tests/run` syncs between stages, and the test that writes 8 GB runs by itself in ctest. |

**Wider races.** We did not keep these tools either.

- *Jitter.* An `LD_PRELOAD` library slept for up to 30 or 60 ms around calls by which threads and processes tell each other things: `kill`, `fork`, `write`, `pthread_mutex_unlock` and 40 more.
  The chance fell with each call in a row, so hot loops kept their speed. For Go, a script put the same sleep into each function of a copy.
- *Late starts.* Another library delayed replicas 0 to 2, so that replica 3 or 4 led first.
- *Every forgery.* We doctored each name of one audit history, and not only the first.

| found by | cause | fix |
|---|---|---|
| load | The Go client asked in a goroutine whether its key file is a pipe. If a test had replaced the file by then, the client never read it again, and the test hung. | `New` asks before it returns. |
| jitter | 48 new leases are renewed at once, as they join a group. That ended the doubt which a Python test had staged. | The test's leases do not renew themselves. |
| jitter | Holders now hear of a revocation at once. Two Python tests needed a holder that had not heard. | They cut off its requests first. |
| load | A test that allows no failover killed replica 3, which sometimes leads. | It kills a follower. |
| load | A stall made `status` print the finding that a firewall test awaited, before the servers had noticed the firewall. | The finding must last for a second. |
| every forgery | In 3 of 6,794 tries, other calls on the name explained the forged early expiry, so the check counted as blind. | The forgery leaves out the other calls. |

**What we left.** These failed only while eight cores were saturated, which `tests/run` now avoids:

- `rolling_upgrade` failed twice, while servers waited for a CPU for about half of the time. `handover` surveys once, so it fails during any election.
- A planted bug did not show, in a run whose median latency was 375 ms.
- `HostNames.RunningReplicasFollowTheSequencersNameToANewAddress` got an answer where it expects none, and then passed 110 times. Our guess is that
  the controller replaced a starved sequencer, and that the new one listened at the name's wrong address.

In all we ran about 10,000 single tests, 96 audit seeds, 31 upgrade trials and 30 runs of the Python suite. That is too few to show that a whole run fails less than once in 20.

## A third search

We ran the plain tests eight at a time on eight busy cores. We also ran them with a library that stopped each replica and sequencer for 70 to 160 ms about every 4 s.

| test | cause | fix |
|---|---|---|
| `Retirement.WaitsForAUseThatASequencerSaw` | A bug in the product. A sequencer's frontend published its report some milliseconds after it answered a call, so `retire-cluster-key` missed a use that had just ended. | The frontend publishes that use before it answers. A new test failed 3 of 3 times on the old program. |
| `HostNames.RunningReplicasFollow…` | The guess above explains it: with a sequencer killed on purpose, the test failed 3 of 3 times. | Only the replicas' name server has the old address. |
| `Health.ALinkBetweenFollowers…`, which hung | A needless election made the deaf follower the leader, so `wait-healthy` named another obstacle. | It and two tests of the standby forbid failovers, with their neighbours' timeout of 1 s. |
| `ChangingMembers.AResizedGroupSurvives…` | It copied a follower's disk before that follower had saved anything. | It waits for the follower. |

These did not fail again, so we changed nothing:

- The three upgrade trials passed once while they shared four cores. `handover` and `failover` still survey once, and the released program's always will.
- `Planted.*` passed once under load and once with stalls. Its leases last 500 ms, so a latency of 375 ms leaves a wrong renewal almost no time to show.
- `faults.retried_commands` passed 13 times. In its one failure a stopped replica vanished as the launching shell exited. That fits the SIGHUP that the kernel sends to an orphaned process group, but we did not prove it.

## The three that were left

| test | cause | fix |
|---|---|---|
| `rolling_upgrade` | A bug in the product: [`handover` and `failover` surveyed once](bugs/commands-in-an-election.md). | They wait for the election. |
| `Planted.*` | The guess above was wrong. With `delay_ms` at 50 or 95 the wrong renewal showed as well as ever. But at 50 four other tests failed, among them the extra hour: the bench excuses a late expiry while no answer comes within 250 ms. | Their workloads and checks are unchanged. They run in the last stage, with eight cores each, and no longer among ten other clusters. |
| `faults.retried_commands` | The lab's servers shared the launcher's process group. A paused process there did get SIGHUP when we made the launching shell exit. | Each server has a process group of its own. |

## Stalls on purpose

CI had refused a commit for one failure that no rerun showed. Running a test 20 times beside a CPU load finds little, because the kernel's scheduler soon runs a thread that wakes: the load slows everything evenly, and the races need one thread to stand while the others go on.

So `make test-stalled` preloads a [library](../tests/stalls/stalls.cc) that holds threads up at random. One pass over 1,252 tests of real processes had three failures that plain runs had not shown.

| test | cause | fix |
|---|---|---|
| the holders' test in a PID namespace | The exit of the holder ends its PID namespace, which can cut off the line that the test waited for. | The test was wrong, and is [replaced](changed-tests.md#the-changes-after-8d938d14). |
| `Disks.DamageToALog…` | A stall caused a failover, and the deposed leader read back the entry that the test needs to have left memory. | It runs with a timeout of 1 s, and again at the shipped one. |
| `Attacks.AnAcceptedLossIsObeyedOnly…` | One datagram got no reply. The cause is unknown: some 80 more runs passed. | None. |

The other source of chance was seeds. The audit's and the upgrade's trials drew theirs at random, so a commit could pass once and fail next time. They now come from a hash of `src/`, as the simulator's do.
