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
