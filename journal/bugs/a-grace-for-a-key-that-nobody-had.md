# A restore started a grace for a key that nobody had

**Found by** an independent test of the operator's tools. It was a known issue.

**How it showed.** The manual's last step of a restore is `rotate-principal` for each principal. That started a day's grace, so the next rotation was refused without `--force` (D50).

**Cause.** A restored cluster has a new cluster key, so no inherited credential has a key. Nothing recorded that.

**The fix that failed.** In 4270359a, `restore` marked each inherited credential as never issued, and `rotate-principal` gave such a credential no grace. `write-principal-key` cleared the mark.
But the command of 0.3.0 writes a key without telling the cluster. An independent test wrote one so, ran a job with it, and rotated into a new file with `--grace 1h`. The job lost its lease at once.
To end a key in use is worse than a needless grace, so the fix was undone.

**Not tried.** Always give the grace, and let the next rotation end it without `--force`. That would still end such a key unasked, one rotation later.

**The fix.** A restore now [suspends every principal](../proof-of-a-first-start.md), which every release heeds. `OldBackup.AKeyThatNobodyHas…` passes.
