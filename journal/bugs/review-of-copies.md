# A second reading of the rule for copies

Someone who did not write [the fix](copies-that-voted-twice.md) tried to break it, and found no lost write and no unverified vote.

**Found,** and told there: `move-in` left a marker that condemned intact disks; and the group waits for a witness that is far behind, which neither the documents nor `status` said.
With a catch-up slowed to 10 KiB a second, that wait was 19 s and 41 views, against 0.03 s before. It ends by itself.

**Is that wait needed?** Some wait is. If the rebooted disks are clones, their two originals and a witness that has only promised are a verified majority, and lack what the clones have saved.
So the witness must first *write* something, but it need not have the log. Two ways to spare the catch-up were worked out on paper, and neither was built:

- The witness records the copies' names without the log. Names then no longer come with the best log, and the argument for copies and its model must be made again.
- The witness makes itself unproven. That is safe, since any replica may reboot. But the group then needs all five for one more election, and if three were verified it gives up its only majority.

No promise is broken: [guarantees.md](../../docs/guarantees.md#what-they-assume) names the wait, and three verified replicas of which one is behind have always had it.

**What held.**

- The simulator, with late replays, slow lanes, interrupted recoveries and mixed old copies added, and seven times the changes of machine: 2,900 seeds.
- The simulator with f places that keep changing between twins, amid partitions and power cuts to the others: 10,400 seeds. With one witness too few it loses a saved write, in 1 seed of 775.
- Witnesses with writes of up to 6 s, a stuck executor, or no stamps; and rebooted replicas that are up to 2 s away.
- By reading: an order to accept a loss names one incarnation, so twins cannot both take it. The marker has no version, but a disk of an earlier format is refused before its
  marker is read, and `init`, `restore` and `move-in` clear it. An old copy has promised no later view than its marker, so it is still `lost`.

**Seen, and harmless.** A renewal may name an unproven twin from its last report, if the leader cannot hear the verified one, which is then unproven until the next renewal.
The simulator's check "a disk is unverified only by a copy that has run since it last voted by right" does not allow for that. It failed in 11 of those twin seeds, of which two were traced, and in no other seed.
`Copies.AVoterThatItsTwinsLastReport…` plays that order of events: it only lowers a disk's trust, and the next view mends it. A later 3,500 seeds with twins did not trip the check, so the other nine remain untraced.
This record has neither their numbers nor the changed plan that drew them, so they cannot be replayed from it. The check fires when a disk has less trust than it deserves, which can make a group wait, but admits no disk.

**Not run:** two twins as live processes at once. In the simulator they take turns, with their datagrams still on the way.

| changed test | the author's reason | verdict |
|---|---|---|
| `Disks.OneDoesNotRunWithASecondMarker`, replaced | the refusal is gone | Stricter: it plays out the loss that the refusal was there to prevent. |
| storage tests: entries of 970 bytes, a last frame of 76 | frames are larger | As strict. The 8 bytes are one for each generation's name. |
| `Verification.AViewDoesNotVerify…` | installing no longer verifies | Stricter, and needed: it now asks for a later view. |
| `mounts_test.py` drops a `move-in` | the runbook does | As strict. |
| mutant `no-confirming-round` names another story | the old story's witnesses now know the copy's name | Sound: two stories fail with it. |
| mutant `move-in-keeps-the-marker`, removed | the line was gone | Wrong; both are back. |
| Spin's flaw `CopyRunsElsewhere` | it is no longer a flaw | Stricter: the case must now hold, and four flaws must break it. Read, not run. |
| `Api.DestroyingAClientEnds…AfterNotExecuted`, 1,000 to 50 | chains are cut at 100 | Needed, or the cut would hide the bug. It counts calls, not time. |
| `Arguments.AnEmptyWordNeverStandsForADefault` | `--admin=` granted every name | Stricter, with every spelling kept. |
