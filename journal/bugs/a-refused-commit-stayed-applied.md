# After `accept-loss`, a refused commit could stay applied

**How it showed.** A leader executed a put, and its followers never logged it. Their disks were then lost, and the cluster went on from that leader, which was still running. The record had the new value, though a later view may have barred the write or failed its guard.
The command listed `undo` lines, but only for what the history still had, and one too many for each second copy of a write.

**Cause.** The first snapshot took the records from the source's state, and a leader's state is ahead of its sync point. Cordons and principals have the same problem, but there [a hold replaces whatever the tail names](a-cordon-beyond-the-sync-point.md#the-rule-that-replaced-it-execute-nothing-and-hold-whatever-a-tail-mentions). A record has no safe value to hold.

**The rule.** The new history has the records as of the source's sync point, whether it led or followed. Every later commit goes to the file, and none is applied.

No rule can apply the confirmed commits and drop the refused ones: [the two runs of a cordon](a-cordon-beyond-the-sync-point.md#an-independent-readers-attempt-to-refute-that) leave the same disk for a put too. So the choice is which error to allow.
A confirmed commit that is not applied is in the file, and the documents have always said that values may go back. A refused commit that is applied is a value that no client may ever read.

| option | verdict |
|---|---|
| Rebuild the state at the sync point. | It failed in 5efaf54b: the snapshot's file may be damaged, and memory is then the last sound copy. |
| Read the history at the sync point's revision. | Not enough. The tail may have compacted it or outgrown its quota, and it does not cover the spaces themselves. The tail has also used up the parts that were staged before it. |
| Free nothing until its slot is saved. | The floor and the quota would then depend on timing, and replicas would differ. |
| Copy each replaced value. | A deletion of a range would copy up to the whole space, on the leader's execution thread. |
| **Read the history, and keep aside what unsaved slots free.** | Chosen: `UndoLog`. A version is moved there, not copied, and only if an unsaved change replaced it. It is no part of the state, and a follower's stays empty. |

**Costs.** A running leader's last confirmed commits, those of about one round trip, now go to the file as a follower's do. So do its last changes of spaces, which the file does not list. The state machine has one more call for each slot.

**Tests.** `RecordsOfALeader.*` compares a leader with a follower over random tails. `ClusterRecords.AnAcceptedLossFromARunningLeader…` runs it on real servers.
