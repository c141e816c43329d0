# Disks from 0.2.0's `restore` never started under this release

**Found by** an independent test of the operator's tools.

**How it showed.** `restore` of 0.2.0 made the disks, and this release was the first to run them. All replicas stayed `changing-view`, and only `accept-loss` was offered (N2, U7).

**Cause.** [Since 76168b87](two-lost-beside-an-old-release.md), a disk with no log counted as lost at cluster version 1 beside any sync point. A restored disk has a sync point and no log, so each counted all as lost, and withheld its promise.

**Fix.** Such a disk counts as lost only beside a sync point beyond its own. Nothing changes for a disk from `init`.
Ignoring the sync points of disks with no log was rejected: if only one had installed the first view, the rest would then count as lost.

**Cost.** None.

**Test.** `tests/faults/beside_release_0_2.py restored`.
