# A restarted recorder went on from a file that was not on the disk

**Found by:** an independent test that checked a record of clients' calls.

**How it showed.** `tidelock audit` was killed and restarted, and its machine lost power within 30 s. The trail lost changes and marked no gap (H2).
On XFS, `audit --at` then showed a released holder in place of the true one, and called that complete (H3).

**Cause.** The new recorder read the last file's end from the kernel's cache, and synced a new file that went on from there. Nothing synced the old one.

**Fix.** It syncs that file before it reads it, and again if it cuts off a torn line. It also drops the file's cached pages, which a failed sync may have left different from the disk.

**Test.** `TrailInAPowerCut.KeepsAllThatARestartedRecorderWentOnFrom`.

**Cost.** At each start, a sync, and reading up to one file from the disk.

**Elsewhere.** From reading: a replica syncs its directory, journal and snapshots when it starts. Keys, backups and the records beside the cluster key are synced by the command that writes them, before it reports success.
