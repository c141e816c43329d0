# A restore started a grace for a key that nobody had

**Found by** an independent test of the operator's tools. It was a known issue.

**How it showed.** The manual's last step of a restore is `rotate-principal` for each principal. That started a day's grace, so the next rotation was refused without `--force` (D50).

**Cause.** A restored cluster has a new cluster key, so no inherited credential has a key. Nothing recorded that.

**Fix.** At cluster version 3, `restore` makes each inherited credential its own predecessor, which needs no new field. `rotate-principal` gives such a credential no grace.
`write-principal-key` first confirms it, which clears the mark.

**What the first draft got wrong,** by reading. It also marked a credential that was suspended in the backup, which could then never be confirmed.
And its `write-principal-key` rotated the credential, which would have ended a key that the command of 0.3.0 had written.

**Cost.** After a restore, a principal's first `write-principal-key` is a write. The command of 0.3.0 does not make that write. So a key that it wrote gets a grace only if the rotation names that key's file,
or this release's `write-principal-key` has run since. A key that is first written while a rotation is under way can get none either.

**Tests.** `OldBackup.AKeyThatNobodyHas…` was expected to fail. `OldBackup.AKeyThatWasWrittenElsewhere…`, `OldBackup.AKeyInTheRotatedFile…` and `Successor.AKeyThatIsSuspendedInABackup…` guard what must not change.
