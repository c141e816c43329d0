# Servers on an old key file blamed valid keys

**Found by:** [the check of the promises](../promise-check.md).

**How it showed.** After a rotation, all servers started on the old `cluster.key`. The replicas refused to run, but the sequencers told clients with valid keys that those were wrong (B9, B13).

**Cause.** A frontend took its file's word for which keys exist. Only the replicas' disks know that.

**Fix.** A frontend rejects a key only for 15 s after a sequencer has told it that it hears a majority of the replicas. A replica runs only on keys that its disk allows, and a rotation waits for every server that was heard in the last 30 s.
At other times it drops the datagram, and the client waits as in any outage.

**Cost.** Before the cluster first has a majority, and after 15 s without one, a wrong key fails as `unavailable`, and not as `rejected`. No format changed.

**Tests.** `test_servers_that_all_start_on_an_old_key_file…`; the trial `old_cluster_key`, which has left `known.py`.

**What is left.** Such a frontend still shakes hands with the retired key, and gives its holder reports, but carries out no call. Waiting would not help, since [the thief can pose as the other servers](old-copies-of-the-cluster-key.md).

**Not chosen.** Silence only for epochs that are later than the file's. A restored cluster begins again at epoch 1, so a file from before a restore would still blame valid keys.
