# Starting over on a replica's machine waited too briefly

**Found by** an independent test of the operator's tools. Release 0.3.0 has it too.

**How it showed.** `max_ttl` was raised on the machine of `init`, which was then lost. The operator started over by the runbook on another replica's machine. `init` asked for no word, and a lease had two holders for about 40 s (N51, B1).
If an earlier cluster's keys had been made there, `init` trusted that cluster's record.

**Cause.** Only making keys marked a folder as a cluster's. `init --replica` and `restore --replica` neither wrote `cluster.key.max-ttl-ms` nor looked at the record.

**Fix.** Making a disk writes that file, and erases a record that is valid there but covers other clusters. One that is not valid there stays, since it may be another machine's in a shared folder.

**Cost.** To start over with a shorter `max_ttl`, the operator must delete that file on each replica's machine. No format changed.

**Tests.** `recoveries.py start-over-at-a-replica` and `stale-record` in `tests/faults` failed before.

**What a test of that fix found.** Commands with different configurations and one key folder wrote that file at once, and 7 of 60 failed. They now take turns by a lock on the key (`recoveries.py shared-key-folder`).
A lock on the folder would wait for ever if the key lay in the data directory.

**What is left.** A folder that only ever got copies of the keys, or is read-only, knows nothing once they are moved away. That is [a new cluster with keys from another place](../what-no-server-can-know.md#where-each-case-stands).
