# A reading of the fixes that the reviews made

The reader wrote none of them. Most were only read, and not run.

**Broken, and fixed.** A Python block could still [end with no error](python-blocks-outlived-their-leases.md) after another task or thread had given its lease up.

**Broken, and open.** A skipped place [counts against the quota](a-second-thread-ended-a-place.md) of the grant that would end it. The fix had brought this one.

**Held, when run.**

- Four of five founders form no first view, so a founder that never ran cannot keep its note beside a cluster that has granted.
- The test of queued TLS hellos needs one of 500 to go unserved, and about 214 do. Handshakes would have to take under 150 microseconds to fail it.

**Held, by reading.**

- `run` kills only its command's groups. A child of the reaper in another session is in one that a descendant made, and no stranger can join that. The child is not yet reaped, so the group's number is not reused.
- A frontend takes a fresh key for a stranger's only if it has heard a higher one, which takes a cluster key or a lost rotation. The next list, a quarter of a second later, ends that.
- `PeerChannel::rekey` always finds a run's key: a run is made only under a key of the ring, and each change of the ring drops the others. No key has the number zero.
- The package's guide and its test run `init` as the replica's user, and the units share the machine's `/dev/shm`. So the founder's note is found.
- Only a replica's own process has the exit deadline, and leaving at it is no worse than a crash.
- Nothing was found in the cut-off for callbacks, Python's `Stop`, Go's file names, `--admin=`, keys in open files, the standby's link checks, the shares of spread hosts,
  the sequencer's offers, the read probe, the waits and graces after a restore, the detector's two timers, or the sample of refused calls.

## Changed tests

| Test | The author's reason | Verdict |
|---|---|---|
| `Model.asks_twice` | Only a grant ends a skipped place. | As strict. The model follows the new rule in leases.md, and its comparison with the machine is unchanged. It has no quotas, so it missed the fault above. |
| `Rates.TheKeyBeforeARotationCountsDuringItsGrace` names the previous key. | A frontend now takes only listed keys. | As strict. It expects the same, and a real list always names that key. Before, any older key would have passed. |
| `Proxies.ACopyFromAnotherAddress…` is now `CopiedProxy.KeepsItsAnswers`. | It shares its story with the case behind a NAT. | As strict: the same steps and checks. A failed set-up still fails it. |
| The helpers of two visitor tests | New tests share them. | As strict. The same lines were moved. |
| `kOffer` in `sequencer_test.cc` | An offer counts from the sequencer's start. | As strict. It is only an input, and no expectation changed. |
| `Init.ImagesOfAFounderWaitAfterTheFirstDay` is now `AFounderWaitsAfterTheFirstDay`. | Images now wait on any day. | Stricter. With images it would pass without the rule of the first day, and `…OnTheFirstDayToo` now demands their wait. |
| The frontend fuzzer's sample reply | The reply has new fields. | As strict. The old values are in their old fields, and the new fields are set. |
| `Failover.AFollowerWhoseDiskHangsDoesNotCountAsAVoter` was dropped. | The replica's own flag no longer tells of a hung disk. | Sound. deb9149 had no such test, and the same flag. `Health.FollowersWhoseDisksHangAreNotVoters` checks what an operator sees. |

## The last fixes

Another reader, who wrote none of them, found no lost data and no wrong answer. Only the changed test was run; the rest is by reading.

| Fix | Verdict |
|---|---|
| [The code of `accept-loss`](a-code-that-kept-changing.md) ignores sessions that are not saved. | Held. A code that was used is dead, since the new origin is above every date and slot in it. An unused one ends when a replica that it names restarts, learns that a new session is saved, or saves more before an unsaved one. As before, it outlives an incident that ends with none of those. No test shows that the history alone changes the code. |
| [A founder's note](images-of-a-founder.md) ages by boot time. | Held. It does not age while a virtual machine is paused, or in a snapshot of its memory, which [security.md](../docs/security.md) forbids. A note from the future, as from another time namespace, counted as fresh. |
| `move-in` clears the marker, and keeps the note. | Held. Every marker erases the note, so a note that is kept is of a replica that was never verified there. An image that moves in beside it is the known issue of another `/dev/shm`. A cleared marker is no worse than a reboot. |
| [A candidate that fails twice](hopeless-candidate.md) goes to the back. | Held. The longest backoff is unchanged, and among equals the last candidate stands last. A won election does not break the row, so a leader that then fails to renew its view within 3.2 s also gets all eight timeouts. |
| `status` names a witness that catches up. | Held. It changes only advice, and only while a needed replica fetches a snapshot. |
| A Python block raises if another task or thread gave its lease up. | Held. A signal handler on the block's own thread counts as the block, so its release raises nothing. |

`Init.AFounderWaitsAfterTheFirstDay` now ages the note, and not the key. It expects the same, and fails if the limit of a day is removed. But it overwrites the time that `init` wrote,
where it used to subtract from it. So it passed when `init` was made to write the date there, which never ages. It is as strict only if a note from the future is refused too; it then fails with that planted bug. Such a note is now refused.
