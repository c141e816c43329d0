# Cluster version 3

**The problem.** Several fixes change what a logged request does. Replicas of 0.3.0 compare fingerprints, so those fixes must begin at one slot. But `upgrade finalize` knew only the step from no logged configuration to the first.

| question | options | choice |
|---|---|---|
| What does finalize log? | the file's limits, as from version 1; or the leader's configuration with a higher version | The second. The first would undo every `set-limit` and change of members. |
| How is a new request refused at version 2? | "run `upgrade finalize`"; or "malformed" | "Malformed", with no hash. 0.3.0 hashes its answers only to writes that it can decode, so any other answer would stop a replica. |
| Are old sequencers and proxies shut out? | put the version in the hash that begins each message; or let them serve | They serve. They execute nothing, and pass on a request that they cannot decode as an empty one. Shutting them out would turn a mistaken roll-back into an outage. `upgrade status` says `rolling`. |
| May a spare be old? | ignore spares, as before; or wait for each in the file | Finalize waits. An old spare would join as a learner that never catches up. It does not name itself to the replicas, so it looks like one that is down. |
| Does the backup's format change? | keep 8, since only the snapshot in it differs; or 9 | 9. With 8, release 0.3.0 would call a good backup damaged. |
| Does each replica take a snapshot at once? | as from version 1; or not | No. That was to be rid of limits that only files had. A log of version 2 replays by itself. |

**A wrong guess.** We expected a loss to keep the version with no change. But a disk of version 1, in a cluster whose members had since changed, was given the program's latest version. It now gets version 2, which is all that the change proves.

**The tests** are `beside_release_0_3.py` and the trial `upgrade_under_schedulers`. The simulator's trial `version 2` finalizes under faults. At first a third of all its plans began there, which changed what the old seeds tested.
