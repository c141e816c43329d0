# A group stopped if its spare died just after its promotion

**Found by** a reading of the design; an independent test of upgrades then showed it on real processes.

**How it showed.** One of three replicas was dead. Its spare became a voter, and died before it had removed that one. Two of four voters are no majority. A group of five with two dead stopped too.

**Cause.** A replacement passed through the next even size, whose majority is larger.

**Fix.** From cluster version 3 on, a replacement passes through the even size below. Once the spare has caught up, the leader removes the dead voter, and then promotes the spare.
That promotion leaves the majority as it is, so the leader makes it even if the spare has died meanwhile. The group is then of its old size with one dead voter, which the next spare replaces as usual.
If the dead replica has come back and keeps up, the old order is kept, since it tolerates a failure throughout.

Swapping both in one entry was rejected as unsafe: with voters A, B and D, and the spare S, the majorities A and D, and B and S, do not meet.
Waiting for the spare before the promotion was too: a dead spare would have left two voters for good, which no configuration file can list.

**Cost.** A group of three has two voters for two failure timeouts (100 ms). If one of those fails just then, the group waits for that one, and the dead replica's return no longer helps. If its disk is lost, only `accept-loss` does.
While the dead replica stays dead, that was so before. At cluster version 2 the bug remains, since a leader of 0.3.0 would not finish such a replacement. `Resizing.AtVersion2ASpareThatDies…` shows that.

**Test.** `spares.py dies-as-it-votes`, `Resizing.ASpareThatDies…`, and the simulator's trial `replacing`. `spec/members.pml` now lets a group shrink to two voters, of which one disk may still forget.

The trial's first run had 51 standstills in 579 seeds, and no wrong answer. Its operator wiped the spare again after the removal, and its nemesis destroyed disks in the moment described above.
The trial now counts the replica that is being replaced as one lost disk. In 1,938 seeds there was then no standstill. Seed 888 took 164 ms from a lease in its first view, before any change of members.
