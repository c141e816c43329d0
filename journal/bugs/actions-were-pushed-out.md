# A principal pushed the operator's actions out of the record

**Found by:** an independent test of 3615f92.

**How it showed.** A principal revoked the same two sharers 3,700 times a second. A running recorder got 6 of the operator's 20 actions.

**Cause.** A revocation that changed nothing was an action, and all actors shared one ring of 4,096.

**Fix.** At cluster version 3 such a revocation records nothing. Real actions could still flood the ring, so those of the cluster key move on to a second ring when they leave it. A recorder that finds a gap reads that with `ListOlderActions`.

**Rejected.** One list with holes. A recorder of 0.3.0 looks for a gap only at the start of a page, so it would have missed actions and marked nothing.

**Cost.** A new request, and up to 4,096 more rows. Principals can still push out each other's actions, and the trail marks that.

**Tests.** `RecordedActions.RevocationsThatChangeNothing…`, `RecordedActions.OfTheClusterKeyOutlast…`, `Trail.HasTheClusterKeysActions…`.
