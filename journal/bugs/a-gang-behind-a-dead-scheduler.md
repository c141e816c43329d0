# A waiting gang got a dead scheduler's names over a second late

**Found by:** an independent test of gangs at cluster version 3. 3615f92 has it too.

**How it showed.** 16 gangs of 16,384 expired together. A gang of 33 of their names was granted 1.2 to 1.9 s later (P8a).

**Cause.** Only a gang of up to 32 cleared its own way. A larger one waited for the dead gangs' turns of work.

**Fix.** Every waiting gang keeps a cursor at the first name that it lacks. Each `Confirm` catches up on that name, and goes on while names come free, for up to 1,024 steps.
An alarm for each member was rejected on paper: thousands would ring in every TTL of a live holder, ahead of lone waiters' alarms.

**Test.** `DeadScheduler.*`. In lease time, gangs of 33 and 3,000 took 1.1 s, and now take under 100 ms. On a loaded real cluster, one run with 33 took 106 ms.

**Cost.** A `Confirm` that makes progress can take 1,024 steps, which its rate does not count.

**Still open.** The largest gang takes up to 300 ms: a poll, 16 rounds of clearing, and 66 ms of granting (`DeadScheduler.ItsNamesReachTheLargest…`).
