# The tests of deb9149 that have changed since

By a reader who wrote none of the changes, at 7e52f1d. They were read, not run. No fault test names another seed, no test was removed without a successor, and every mutant applies.
The other `review-of-*` files judge most of the changes, and their verdicts stand. These had no second reader's verdict on record.

| change | reason | verdict |
|---|---|---|
| `WithFrontends.LeaseTime…`, `Sequencer.AStampsTime…` and the unit tests `LeaseTime.*` first answer a slot (038fd25). One expects 10 ms more. | [A session's clock starts later](sessions-drained-leases.md). | As strict. Without that the clock would not run, and its bound would hold for nothing. The 10 ms are a step that the set-up adds. |
| `Waiting.AWaitWhoseConfirmWentUnanswered…` is deaf for 2.5 s, not 0.3 s (8cdaba9). | [An earlier answer now wins the lease](turn-given-back-after-an-outage.md). | As strict, with two more checks. `Waiting.AWaitWhoseOfferBecameUnknown…` covers what it no longer does. |
| `Model.*` keeps a skipped place for 31 s, not 30 (1149e77). | [A short turn](a-short-turn.md). | As exact, for the new rule. |
| Python's `test_an_async_with_block_is_cancelled_by_doubt_alone` no longer wants the name free at once (8bf0a10). | [That was the bug](released-under-a-thread.md). | Stricter about safety. It gives the name up to 60 s to come free. |
| `Client.AReleaseThatCouldNotBeSent…` fills the holders' reserve first (c0233b3). | [Handles at the quota](handles-at-the-quota.md). | As strict: it keeps the release from being sent, as before. |
| The relay of `holders_test.py` looks less often (83df9c0). | [It fell behind](relays-that-fell-behind.md). | As strict. |
| The audit's recorder reads `safe_until()` before it notes a grant's end (ff56a4f). | [A race](a-grant-recorded-late.md). | As strict. The checker is unchanged. |
| The recorder gives `full`, `invalid`, `denied` and `rejected` by name (87d5433). | Trials judge them. | As strict. In an audit, the checker knows those words no better than the messages. |
| `Access.OfTwoChanges…` passes the principal that was read (9bd99c6). | The request changed. | As strict, with one more check. |
| Go's `TestAnUrgentWriteThatFoundNoRoom…` has a new name (dd1cd7a). | Several such writes now go together. | Its body is unchanged. |
| The simulator treats an unproven twin's promise as a lost disk's, and counts a superseded copy as unproven (375eee9). | [Copies](copies-that-voted-twice.md). | Sound: both follow the new rule, and the first holds only for clones, which deb9149 did not simulate. |

**Looser than at deb9149,** each with its reason on record:

- The frontend fuzzer allows twice the backlog (fd671e3). That is a [cost of the fix](review-of-flow.md).
- The model `loss.pml` excuses a dropped write once a sleeping sequencer has stamped. At deb9149 it [assumed that away](review-of-histories.md#the-changed-tests).

**Two more were looser,** and their owner has since mended them:

- `Commands.UpStops…` took any token. It checks again that the one after the restart is the same. The first token is no longer 1, since it follows the date.
- `Job.KeepsItsFuse…` had a TTL of 2 s, and its successor has 4 s (1dee206), with no reason on record. The successor demands more: the command is dead before the lease passes on.
  That leaves about an eighth of the TTL to kill in, and the tests with that demand had 4 s at deb9149 too. With 2 s it passed 22 of 22 runs on a loaded machine, but 250 ms is too little to count on under a sanitizer.
  So it keeps 4 s, and `Job.DiesWhenAShortLeaseIsRevoked…` has the old 2 s and, like the old test, no deadline.

**Two newer tests** changed between 7e52f1d and 389f8e3. `NeededDisk.AReplicaThatOnlySequencersHear…` keeps its 10 s for both cases and adds a bound, so it is stricter; its old name claimed more than it checked.
`RecordOfEndedKeys.MayHaveALineThatIsCutShort…` no longer wants silence about zeros, [which was the bug](a-line-of-another-shape.md#zeros-hid-whole-lines), and a new test wants the error.

**The changes after that** were each judged by an independent tester of the fix.

| commit | test | verdict |
|---|---|---|
| b073b15 | `RecordOfEndedKeys.MayHaveALineThatIsCutShort…` | Looser: it dropped the assertion about zeros, and did not invert it. 06b2c0a does, and is stricter. |
| e0272ee | Go's `TestTheBatchIsPromoted…` | As strict. It had a race, and four mutants fail both versions. |
| 646de76, e877173 | two known issues became plain tests | As strict. |
| d37a497 | `Directory.ASequencerThatStartsBeforeAllProxies…` | As strict, or stricter. |
| 44f0a89 | the two tests above | As strict. |
| f8cfdd9 | Python's test of a fork during a lookup | It is expected to fail, since [its fix was undone](a-child-inherited-a-lock.md#still-open). |
| 022c7a2 | `…IsRefusedIfThatListsTwoReplicasOfAWorkingView` | As strict on the new refusal, but narrower: it no longer runs a quorum of old disks. |
