# A stray `init` condemned five disks, and revived a key

**Found by:** an independent test of upgrades. Both were [known](a-marker-of-a-set-that-never-granted.md).

**How it showed.** On the keys' first day the power failed, and `init` ran again before the volumes were mounted. In one test the second set served a key that had been revoked from another machine (D50).
In the other it ran for 3 s. The real disks then stayed `lost`, even after every machine had rebooted (D24, B15).

**Causes.** A rebooted machine had forgotten that `init` had run there. And a disk that lacked the marker's write was judged an old copy, for good, though the marker was another history's.

**Fix.** `init` and `restore` note each disk beside the cluster key, and make none twice. A marker judges only a disk of its own history; beside another's, the disk is unproven, as after a reboot.
Elections still heed that marker, so the real disks wait until the operator reboots those machines, as `status` says.

**Cost.** A script that deletes a disk and makes it again under the same keys must delete the note. No format changed.

**Tests.** `Init.MakesNoDiskTwice…`, and `SecondSet.ItsMarkersCondemnNoDisk…`, which was expected to fail. `SecondSet.ItsMarkerStopsTheFirstSetIfItHasGranted` now has three and five markers too.

**What is left.** The note only adds a refusal, and can be missing: on a machine that was installed again, beside a read-only key, or if an earlier release made the disk. A second set then begins as before, with the first keys
(`LostKeys.StayRevokedThoughMachinesWithNoNotes…`, expected to fail). To suspend every key in a history that has no founder would close that. It changes a logged result, so it needs a new cluster version, and each first start without `--first` would need `confirm-principal`.
The wait for the operator has [a twin](a-marker-of-a-set-that-never-granted.md).

So has the revived key. A true first `init` and a second one on machines with no notes read the same files, find the same empty disks, and hear nobody. The first must serve the key that `init` wrote, and the second must refuse it.
No server can tell them apart. A suspension would only ask the operator, whose script for a first start would confirm the key both times.
That is no proof that no fix exists, since a first start need not serve the key unasked. The suspension was [tried, and declined](../what-no-server-can-know.md#where-each-case-stands).

**Closed since.** A history with no founder now [ends the first key, and waits for the operator](../proof-of-a-first-start.md).
