# A group stops if its spare dies just after its promotion (open)

**Found by** a reading of the design; an independent test of upgrades then showed it on real processes.

**How it showed.** One of three replicas was dead. Its spare became a voter, and died before it had removed that one. Two of four voters are no majority. A group of five with two dead stopped too.

**Cause.** A replacement passes through the next even size, whose majority is larger.

**Not fixed.** Swapping both in one entry is unsafe: with voters A, B and D, and the spare S, the majorities A and D, and B and S, do not meet.

032420f2 passed through the even size below: the leader removed the dead voter, and promoted the spare 100 ms later. That was undone, because an independent test put faults into those 100 ms of a group of three:

- After a power cut with every disk intact, the group never resumed by itself. A quorum of unproven disks allows for one old copy, so two voters are none.
- The leader died and the old voter came back. That one exited as removed, and nothing served, though three verified replicas reached each other.
- One disk was emptied and the old voter came back. Only `accept-loss` helped, which ends every lease.

Keeping that order for groups of five was rejected too, since four voters tolerate one lost disk where two are promised. `Zones.SparesReplaceDeadReplicasAndKeepTheBalance` met that moment once: it killed the two voters of one zone, and the group stopped.
The open bug costs only time: the group serves again once the spare or a dead replica is back.

The simulator had warned of this. The trial `replacing` had 51 standstills in 579 seeds, and was then wrongly relaxed to count the replaced replica as a lost disk. It is strict again, and `spec/members.pml` again forbids two voters.

**Test.** `spares.py dies-as-it-votes` and `Resizing.ASpareThatDiesAsItVotesStopsNothing` are expected to fail. `Resizing.AReplacementNeverShrinksTheGroup` guards the order.
