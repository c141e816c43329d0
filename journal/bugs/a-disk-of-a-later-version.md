# `init --replica` made a disk that the cluster's release refused

**Found by:** [an independent review of upgrades](review-of-upgrades.md).

**How it showed.** In a cluster that 0.2.0 had made, this release's `init --replica` made a disk that 0.2.0 could not open. If that replica led the first view, it logged the latest version, and shut the others out. Version 3 would have done the same to 0.3.0.

**Cause.** The disk and the first configuration took the program's version, and not the cluster's. On the first day no server runs, so there is nobody to ask.

**The fix.** The cluster key is the one thing that all those machines share. A key without roles is 0.2.0's. The naming key, which no rotation changes, now ends with a mark if the cluster begins at version 3. `init` makes each disk at the version of the keys, and the first leader logs the version of its disk.
A new format for the key file would have done too, but 0.3.0's commands could then not even show such a cluster's status.

**The cost.** A new cluster's naming key has 192 random bits, as its cluster key does. No format changes.

**The tests** are `DifferingFiles.InitMakesAMissingDiskAtTheVersionOfTheOthers` and `beside_release_0_3.py first-start`.
