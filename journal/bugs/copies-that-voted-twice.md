# Copies that voted twice

**Found by:** the review of deb9149, whose patch for it was only partial.

**How it showed.** A replica ran once with a `/dev/shm` of its own, as in a container, and helped to save a lease. An older copy was put back
and run as before. It passed for `verified`, and that one disk gave the lease a second holder. A cloned machine did the same, and so did a copy
that was given a home with `move-in`, if its original ran again.

**Cause.** A marker proves that a disk has all that was written *under that marker*. A view verified the copy under its original's generation, so the
group could not tell the two apart, and the original's marker still said "verified".

**Fix.** A view that verifies an unproven disk gives it a new **copy** name, which is inherited like a generation. A verified disk with another name is
unproven, like any old copy. The disk is verified only once the view's **witnesses** have voted; see [the rules](../../docs/internals/replication.md#copies).

**Why it is safe.** A later view that lacks the name must have a quorum of which nobody has installed this view. If a verified majority witnessed it, there is none,
as for a newcomer. Otherwise every place has promised the view, and all that were verified have installed it. Then only superseded copies can claim to be verified without having
heard, and there are at most f. Any other quorum needs every place, and so meets a disk that remembers whatever the view has saved.

So it holds after a power cut too. No server can tell a moved disk from a copy, and none needs to: whichever was not verified last is the old copy.

**Rejected:** admitting the unproven disk as a newcomer, with a new generation. A power cut between the view and the admission would leave an intact disk
replaced, and the group waiting for a successor that never was. It also does nothing without a verified majority. A lost name costs a disk nothing, since
after a power cut it is unproven anyway.

**Two more holes** were closed with it. A marker that had [missed a run](markers-that-missed-a-run.md) verified the disk with no view, and so with no new name. And two twins
that run at once would put each other out in view after view, so a leader now renews for no disk while another answers in its place.

**Tests.** `Copies.*`, `Disks.ACopyFromBeforeARunWithASecondMarker…`, the models `Clone*`, and the simulator's change of machine, which now may go to a clone.

**Cost.** Up to 40 bytes in each journal frame. A rebooted replica votes one round trip and one sync later, unless all rebooted. It cannot stand in for a witness that
promises the view and then fails: until it is verified it counts as rebooted, and the group [may wait](../../docs/guarantees.md#what-they-assume).
Nor can it stand in for a witness that is slow or far behind. If three reboot, the group waits for one more write on the slower of the other two disks, and for the whole of its
catch-up, where it used to serve at once. `status` names a witness that fetches a snapshot.

**Found later.** `move-in` had stopped clearing the marker. A disk that was rebuilt on another machine has a new generation, so the marker of its place's earlier disk
condemned it, and three such disks stopped the group until an accepted loss. `move-in` clears it again (`Disks.OnesThatWereRebuiltElsewhere…`).
