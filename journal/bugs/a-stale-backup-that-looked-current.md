# A backup from a cut-off zone looked current

**Found by** an independent test (user-3 and user-8).

**How it showed.** Where only one replica could be reached, `backup` exited 0 with 1 of 51 confirmed records. `check-backup` called the file whole, and dated it now, so a daily job would rotate good backups away.
If only an empty replica answered, the command said for five minutes that it was taking a snapshot.

**Cause.** The command only warned, on standard error. `choose_donor` accepted a replica with no data.

**Fix.** Unless a survey shows a serving cluster, the command exits 3. `--allow-stale` takes the best disk, and puts a line before the file's format, under the checksum. With no data on any replica that answers, it fails at once.
The file's date is now taken before that survey. It was taken just after, so a write that was confirmed in between could be missing.

| where the mark could go | verdict |
|---|---|
| A field of format 11 | An outage can come before `finalize`, when the format is still 10. |
| A trailer that 0.5.0 skips, or the file's name | That release, or a renaming, would make the backup current again. |
| **A line before the format** | Chosen. Ordinary backups keep their bytes, and 0.5.0 refuses a marked one by name. |

**Costs.** A script that takes backups in an outage needs the flag. The command waits 10 s for an election before it fails.

**Tests.** `second_losses.py cut-off-backup`. Two tests of halted replicas now give the flag.
