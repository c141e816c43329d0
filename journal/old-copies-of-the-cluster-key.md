# A server that starts on an old cluster key takes it (open)

**How it shows.** After `retire-cluster-key` has exited 0, something puts an old `cluster.key` back. Running servers ignore it, but one that starts takes it. Alone, it is cut off from the rest, and obeys the thief.
If all restart, the thief is an operator again. A monitor that never got the new key is in the same position: it takes old passes, and shows what it last saw.

**Cause.** The file is a process's only record of which keys are in force.

**What was considered.** The others cannot tell it. They share no key with it that the thief lacks, so the thief could send the same word and stop any server. Sequencers, proxies and monitors have no disk.
Replicas could save the oldest epoch in force, and refuse an older file. That would end the worst case, changes the disk's format, and **is left to try**.

**Test.** `Rotation.ServersThatStartOnAnOldFileDoNotTakeTheRetiredKey`, expected to fail.
