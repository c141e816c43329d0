# Pinning cluster version 3

Release 0.4.0 (8d013286) shipped version 3 with no golden files. Replicas compare fingerprints, so a lease machine that differs by one bit stops as diverged during a roll.
The machine is about to be rebuilt, so the files had to come first, from the release's own code.

## Choices

- **One source for all versions.** `GOLDEN_VERSION` is a number, and version 3 runs every test of version 2. A copy of that folder would have been 1,500 lines. Version 3's extra random choices are compiled out at version 2, whose digests did not move.
- **Line coverage chose the new logs.** With the shared logs and a first set of new ones, gcov counted 2,361 of 2,522 lines of `leases/machine`. Most of the rest do not replay a log: successors, skims, unlogged reads and damaged snapshots.
  What did replay was work that is overdue when a request arrives, which `log-overdue.txt` was written for.
  Two rules of a log are still reached by none: the refusal while ended gangs are being cleared out of a line, and a gang at work whose lease has expired before the sweep finds it.
- **Coverage hid one gap.** The fleets send one new request in a slot, and a machine with lanes can go wrong only with several. `log-crowded-slots.txt` has up to 60, which contend for names and for the last room in the tables.
- **A wrong guess:** the fleet was expected to see seven stages of a gang. At version 3 it sees six, since only a gang from version 2 is ever `kJoining`. The logs of upgrades cover that stage.

## Stored clusters

A kill at a fixed time would seldom meet the lift. The test counts changes of the data files instead, and lets more through in each round until a session opens. Six rounds of one to six writes all ended too early; the sweep took seven rounds, to 26 writes.

For a power cut during `finalize`, two disks were copied while every process was stopped just before it, and three were taken after it. A `finalize` that reached only a minority is not recorded: the command needs every server to answer, so followers cannot be held back beforehand.

## The stories' version

`Service` began at version 1. Moving it to version 3 failed 17 of 359 tests. Twelve were about old logs or upgrades, and now say so. Five had pinned version 1's behaviour as if it were today's: its window, its slow sweep (two), its deferred revocations, and its order of clearing a line. None found a bug.

## The old rules

Whole functions of versions 1 and 2 are in `machine/replay_version_1.h` and `replay_version_2.cc`. A folder of their own failed `tools/layers`, since they and the machine call each other.
Rules that differ by one condition stay in line: moving one would copy the function around it. The refusal of a stream at version 1 stays too, since the golden logs' digests of answers include it.
