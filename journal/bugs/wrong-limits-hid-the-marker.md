# A first start under wrong limits hid the marker of 0.2.0

**Found by** a review of upgrades.

**How it showed.** The replica refused its disk, as it should. With the limits put right, it started as if its machine had rebooted (D25).

**Cause.** Release 0.2.0 names the marker after the limits. This release links its own name to that file at its first start. Under wrong limits it linked a new, empty file, and kept that link.

**Fix.** A start links the name anew if the two names are different files, and no marker was ever written to its own.
A first attempt deleted a blank file at the process's end. `RealDisk.LeavesAMarkerThatAnotherProcessMade…` then failed: that file also keeps another process from restoring its marker.

**Test.** `DifferingFiles.AFirstStartUnderWrongLimits…`. **Cost.** None.

## The disk itself still needs its old limits

A disk of cluster version 1 has only a hash of its limits, and its journal has requests without their results. Take two such disks with the same hundred acquires, one written under `max_leases = 99` and one under the default.
The last acquire must be refused in a replay of the one, and granted in a replay of the other. Only the limits say which, and ten numbers cannot be recovered from their hash. `DifferingFiles.ACopyFromBeforeTheUpgrade…` is expected to fail.
