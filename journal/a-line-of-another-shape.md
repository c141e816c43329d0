# A damaged line of `cluster.key.revoked` was skipped in silence

**How it showed.** With a line that it could not parse, `accept-loss` exited 0, though that line may have stood for a revocation (D50).

**Found by:** a reader of the operator's tools.

**Cause.** Lines had no version, and any that did not parse was taken for one that a crash had cut short.

**Fix.** Only the beginning of a known line, perhaps followed by zeros, counts as cut short. For any other line of this cluster, `accept-loss` repeats the rest, names the line, and exits 4; `init` and `restore --replica` make no late disk.
Version 2 puts its number and its field after the end of version 1, so each of the two releases reads the other's lines. Refusing them would only revive keys.

**Tests.** `RecordOfEndedKeys.*` and `LostKeys.ALineThatCannotBeRead…`.

**Cost.** The operator must delete such a line. There is no checksum, so a changed digit is not noticed.

## The fix stopped a restore half way

A damaged line of the old cluster stopped a first `restore` after it had made the keys and changed the configuration. **Found by:** an independent tester of that fix.
No line can concern keys that were just made, so only the commands that make a late disk check now. `init` had the same fault. Test: `LostKeys.ADamagedLineOfTheOldCluster…`.
