# A replica of 0.2.0 resumed a group that needed an order

**Found by:** [an independent reader of the design for recovery](review-of-recovery.md).

**How it showed.** After a power cut, two empty disks and three rebooted ones resumed without `trust-disks`, if one of the three ran 0.2.0. An old copy among them could then give a lease two holders.

**Cause.** Only the candidate counts a quorum, and 0.2.0 lets lost disks use up the whole allowance for forgetting.

**The fix.** The two rules differ in one case: f disks are lost, and one of the others is unproven. The old rule then needs every replica's promise, so any one replica can prevent it.
An unproven or empty replica now withholds its promise until the pre-votes that it has heard are a quorum by the new rule.
A verified one cannot: to it, the question looks like an ordinary election across a broken link. But the view's start says what the candidate counted, since its witnesses are the verified disks and its roster has the unproven ones.
So a verified replica refuses a view whose count is a bare majority with an untrusted disk in it. Without its vote, that view verifies nobody and saves nothing.
Both rules hold only at cluster version 1. An empty disk learns that the version is higher from any peer's echo, so they block no recovery in a finalized cluster.

**What failed.** At first a replica withheld its promise only once it had heard both empty disks. One broken link defeated that.
Then unproven replicas judged the view's start too. But a leader sets the witnesses to zero once they have voted, so a replica that came late refused a good view for ever. The simulator showed it in one of 400 seeds.

**The cost.** No format changes. `trust-disks` must now reach every replica, and the command already sent it to all.
At version 1, a recovery that needs unproven disks now also needs each replica that is not verified to hear a quorum, and not only the candidate.

**A disk from a second `init`** takes itself for unproven, but its pre-vote shows that it has no log. Beside any saved write it now counts as lost.
At version 1, so does a disk from the first `init` that has never logged anything. If f such disks keep a group waiting after a power cut, empty them and run `trust-disks`.

**What is left.** A pre-vote of 0.2.0 has no generation, so a replaced disk sends the same one as a disk that is merely behind. The first must not count (D26), and the second must (D24). It counts as what it takes itself for. So does one that was emptied after its last pre-vote that was heard.
That shows only that pre-votes cannot decide it, and not that [no fix exists](../what-no-server-can-know.md#where-each-case-stands).

**The test** is `tests/faults/two_lost_beside_an_old_release.py`, with four replicas upgraded, with one rebooted one, with one verified one, and with one empty one. `DEAF=1` breaks the link. `INIT=1` makes a disk again. With `REPLACED=1` it is expected to fail.
