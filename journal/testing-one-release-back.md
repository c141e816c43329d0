# Which earlier releases the tests run

**The problem.** Once nothing was served below cluster version 3, the fault cases and trials that ran servers of
0.2.0 and 0.3.0 beside this code could not even be set up. Deleting them all would have left the roll from 0.4.0,
which users will really make, with almost no test.

**The rule.** A test went only if what it showed is gone.

| what it showed | now |
|---|---|
| going back after a loss, a spare's replacement or a change of limits; backups; old frontends and commands | `beside_release_0_4.py` |
| disks that an old `restore` wrote; the remedy beside old servers, and for old commands | `lift_beside_old_servers.py` |
| old watchers; old clients with a file that new commands wrote | the same scripts, with 0.3.0 and 0.4.0 |
| guards for clients of 0.2.0, quorums beside its replicas, the record of ended keys, a spare's note for 0.3.0 | deleted with their code |
| examples and documented commands of each release, on this code | unchanged, since they run no old program; 0.4.0's are added |

**Finalize may have nothing to do.** A release can share its cluster version with the last. The tests read both
programs' `--version`. Four cases are about a refusal to raise the version, or about what follows a raise. They are
skipped while there is none, since passing would claim a check that was not made.

**The trials.** My first version did everything in one run: three rolls, a power cut, finalize, a raised limit, and
seven replicas and then three. With other builds on the machine (load 50 to 90 on 32 cores) the four runs took 290 s,
and a trial is stopped at 300. A roll of twelve servers takes about 35 s, most of it in `wait-healthy`, and the checker
needed another minute for 1.7 million calls. So the changes of limits and members moved to the two runs that upgrade in
a power cut, which were short. The cost is that CI no longer resizes a group under the fleet of schedulers;
`schedulers_upgraded` does, in `make promises`.

That was not enough. At a load of 170 to 240 both rolls were stopped at 300 s, twice, with no stall and no broken check:
every step took over twice as long. The limit stays, and the trials now repeat less. The operator's commands run on the
mixed cluster in one roll, not in three. With kills, the power cut is part of the last roll, and not a fourth stage.
Only that trial has the fleet, so the bound of two seconds on a restart is checked under the usual clients alone. The two
then took 143 s side by side, at a load of 40 to 80.

A cluster of 0.2.0 cannot be lifted under load in a trial, since no client is served both before and after.
`tests/golden` opens its stored disks, and `lift_beside_old_servers.py` lifts a running one.

**What the new cases found.** Beside servers of 0.2.0, `set-limit` waited ten seconds and blamed a missing majority.
It looked for the cluster's version in the leader's report, and those servers' reports show only their release.

**Both rolls failed once beside other tests.** The sanitized simulators had just begun on all cores, and the two clusters lost service in the same seconds, one for 4.7 s.
Their logs show execution threads that took about a second for a turn, with prompt syncs. Some holders stopped being safe. No lease expired, and every check of answers held. `tests/run` keeps these stages apart.
