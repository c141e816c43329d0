# A replica of 0.2.0 resumed a group that needed an order

**Found by:** [an independent reader of the design for recovery](review-of-recovery.md).

**How it showed.** After a power cut, two empty disks and three rebooted ones resumed without `trust-disks`, if one of the three ran 0.2.0. An old copy among them could then give a lease two holders.

**Cause.** Only the candidate counts a quorum, and 0.2.0 lets lost disks use up the whole allowance for forgetting.

**The fix.** The two rules differ in one case: f disks are lost, and one of the others is unproven. The old rule then needs every replica's promise, so any one replica can prevent it.
A replica now ignores every candidate while the pre-votes that it has heard since its last view show that case, until the operator's order reaches it.

**The cost.** No format changes. `trust-disks` must now reach the empty replicas too, and the command already sent it to all.

**What is left.** A replica that cannot hear an empty one does not know of the case. If that holds for every upgraded replica, an old candidate still resumes.
To a verified replica, that looks like an ordinary election across a broken link, in which it must promise. An unverified one could withhold until it had heard enough to rule the case out.
We did not build that: an empty disk cannot know the cluster's version, so one broken link could then block recoveries in finalized clusters too.
A pre-vote also does not show that a disk has been replaced, or is a superseded copy, so such a disk counts here as what it takes itself for.

**The test** is `tests/faults/two_lost_beside_an_old_release.py`, with four replicas upgraded, with one rebooted one, and with one empty one. With `DEAF=1` it is expected to fail.
