# A silent spare was a voter

**Found by:** an independent test of the operator's tools.

**How it showed.** A spare had replaced replica 2 of three, and no file said so. In a power cut replicas 0 and 1 lost their disks. The replaced machine booted, and the spare's was late.
`accept-loss` named no spare, and went on from the replaced machine's disk. A cordoned name was granted, though the spare's disk had the cordon (D76, O8, B15). It went ahead too beside two spares that were a majority behind a partition.

**Cause.** The roll call asked only whether a server runs at a spare's address. It took silence there for an idle spare.

**Fix.** A spare that the members do not include is on the roll: a replica must have just heard it as idle, or the operator names it, as in `--destroyed spare-0`. `upgrade finalize` asks the same function, `unheard_spares`.
A spare now says that it is idle only while its directory holds no data. Before, one that had data but could not find its place said so too.

**Why not the test of `restore`.** That accepts a closed port, which proves only that nothing runs. It is enough there, because a restore gives up every disk.
Here the port is closed whenever the machine is up and the spare is not, and the disk behind it may be the only current one. A stopped replica must be named for the same reason.

**The other commands,** by reading:

- `trust-disks` draws nothing from silence. It needs a majority of disks that are not lost, and that meets the majority which saved the first change of members.
- `init` gives up no disk, and must accept silence, since a new cluster's machines are silent. It does not ask at the spares' addresses either. What can follow is [a second set of disks](a-stray-init.md).

**Cost.** A recovery needs the flag for each spare that is down, was removed but is still in the file, or cannot be heard because it or every replica runs 0.3.0.
A spare that holds data and is no member cannot step in, and now counts as down elsewhere too: `upgrade finalize` refuses, and a rotation does not wait for it.
`status` still does not mention a silent spare.

**Tests.** `silent_spare.py late`, `destroyed` and `unaware`. `AcceptLoss.IsRefusedBesideASpare…` now names the spare that it has killed.
