# No backup from a leader that is left alone (open)

**How it shows.** A majority is down, and `backup` picks the replica that led last. It warns that the backup may lack the last writes, and then waits for a snapshot that never comes.

**Cause.** That replica has executed slots that are not saved. Its snapshot is published only once they are, which needs a majority. That code is unchanged since deb9149.

**Not tried.** The replica could undo its speculation when it is asked for a backup, as a restart does. Nothing is lost meanwhile.

**Test.** `Restoring.ALeaderThatIsLeftAloneGivesABackup` is expected to fail.
