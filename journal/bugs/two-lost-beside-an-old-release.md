# A replica of 0.2.0 resumed a group that needed an order

**Found by:** [an independent reader of the design for recovery](review-of-recovery.md).

**How it showed.** After a power cut, two empty disks and three rebooted ones resumed without `trust-disks`, if one of the three ran 0.2.0. An old copy among them could then give a lease two holders.

**Cause.** Only the candidate counts a quorum, and 0.2.0 lets lost disks use up the whole allowance for forgetting.

**The fix.** The two rules differ in one case: f disks are lost, and one of the others is unproven. The old rule then needs every replica's promise, so any one replica can prevent it.
A replica now ignores every candidate while the pre-votes that it has heard since its last view show that case, until the operator's order reaches it.

That left a replica that cannot hear an empty one. To a verified replica, the candidate's question then looks like an ordinary election across a broken link, in which it must promise.
We first took that for the end of it. But the view's start says what the candidate counted: its witnesses are the verified disks, and its roster has the unproven ones.
So a replica with data now refuses a view whose count is a bare majority with an untrusted disk in it, and without its vote nothing is saved.
An empty replica has no vote to withhold. It withholds its promise until the pre-votes that it has heard are a quorum by the new rule.
Both rules hold only at cluster version 1. An empty disk learns that the version is higher from any peer's echo, so they block no recovery in a finalized cluster.

**The cost.** No format changes. `trust-disks` must now reach every replica, and the command already sent it to all.
At version 1, a recovery that needs an empty replica's promise now also needs that replica to hear the others.

**What is left.** A pre-vote does not show that a disk is from a second `init`, or has been replaced, so such a disk counts as what it takes itself for.
That matters only while all three replicas with the data still run 0.2.0.

**The test** is `tests/faults/two_lost_beside_an_old_release.py`, with four replicas upgraded, with one rebooted one, and with one empty one. `DEAF=1` breaks the link. `4 INIT=1` is expected to fail.
