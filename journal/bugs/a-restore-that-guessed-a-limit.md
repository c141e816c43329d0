# `restore` undid a `set-limit`

**Found by** an independent test of the operator's tools.

**How it showed.** The file said `max_leases = 3000000`, and `set-limit` made it 25000000. With the same file, the restored cluster had 3000000.

**Cause.** A backup has the file's limits with version 1's defaults, so a missing key and one that is set to that default look the same. Since eb478819, `restore` guessed from the limit in force.
Commands that rewrite a file confused the two as well, and dropped such a key.

**Fix.** A backup of format 9 also has the file's limits with a new cluster's defaults, so nothing is guessed. An older backup keeps the limit that was in force, and `restore` says that the file differs. A rewritten file keeps the key.

**Cost.** Format 9, which is unreleased, has one more field.

**Test.** `tests/faults/recoveries.py kept-limit`, and `Config.KeepsALimitThatIsSetToItsOldDefault`.

## A stopped backup left its draft

The same test saw that SIGTERM ended `backup` before it could delete its draft. The signal now takes effect after that. `recoveries.py stopped-backup`.
