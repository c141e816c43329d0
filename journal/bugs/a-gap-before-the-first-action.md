# A recorder that had seen no action marked no gap

**Found by:** an independent test of the lease machine, at 3615f92.

**How it showed.** A recorder ran on a restored cluster, and was then down during 4,201 actions. Its files had the last 4,096, and no gap (H2).

**Cause.** It found gaps by the number of its last action, and had none.

**Fix.** Such a recorder asks whether the cluster's ring is full, and marks a gap if so. That works at cluster version 2 too.

**Cost.** After exactly 4,096 actions it marks a gap though none is missing.

**Test.** `FirstAction.AGapIsMarked…`.
