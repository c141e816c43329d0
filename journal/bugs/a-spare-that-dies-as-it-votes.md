# A group stops if its spare dies just after its promotion (open)

**Found by** a reading of the design; an independent test of upgrades then showed it on real processes.

**How it showed.** One of three replicas was dead. Its spare became a voter, and died before it had removed that one. Two of four voters are no majority. By the same count, a group of five with two dead would stop too.

**Cause.** A replacement passes through the next even size, whose majority is larger.

**Not fixed.** Two designs were thought through, and neither was built.

- Swapping both in one entry is unsafe: with voters A, B and D, and the spare S, the majorities A and D, and B and S, do not meet.
- Removing the dead voter once the learner has caught up, and promoting next, never raises the majority. A group of three then has two voters for a moment, and a voter changes while there is a learner.
  `spec/members.pml` and every released leader forbid both, and the rules for forgetful disks were never checked for two voters. This is the one to try, in the model first. The log now says whom a learner replaces, so the leader could do it.

**Test.** `spares.py dies-as-it-votes` in `tests/faults`, which is expected to fail.
