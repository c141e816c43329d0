# A late report of a slow disk restarted lease time in an outage

**Found by:** the simulator, in seeds 10444827451720347 and 19159043096445139 at 4e09b701, and in seed 5700 under a trial of other timing. An outage took 111 to 139 ms from a lease, where P5d allows 100.

**Cause.** A replica reports a slow write, and the sequencer's clock then runs for up to 2 s without a save. The report did not say which write it meant.
In seed 5700 a copy arrived 0.3 s late, after a power cut, among late copies of two other replicas' votes. The sequencer took them for a quorum that waited for a disk. In the other two we saw such a late report, and looked no further.
A report counts for one `failure_timeout`, so with a timeout of 1 s one late report is enough. The time was in doubt, so it could only make a lease overdue.

**Fix.** The report names the last slot of the replica's log, in a field that it already had. The sequencer ignores a report whose slot is saved. Only cluster version 4 has these reports.

**Test.** `LeaseTime.StandsInAnOutageThoughAnOldReport…`.

## The fix ignored every report of 0.5.0

**Found by** an independent test (tools-t4). With new sequencers beside replicas of 0.5.0 whose writes took 0.5 s, a dead holder's lease passed on 45 s late, where either release alone took 3.1 s.

**Cause.** The fix gave a meaning to a field that 0.5.0 leaves zero, and slot zero is always committed. The wrong guess was that cluster version 4 was still unreleased.

**Fix.** A report that names no slot counts, as it did in 0.5.0. `WithFrontends.LeaseTimeRunsBehindTheSlowDisksOfRelease050…` fails without that.

## Still open: a report that names an unsaved slot

After that fix, seed 4249176502173774 at 777016d0 lost 141 ms. Its late report named slot 15, and the last save had reached only slot 7.
The sequencer could ignore every report that names no slot stamped since the last save. But behind slow disks the next tick can be 500 ms away, and the clock would stand until then, which delays handovers. That was not tried.
`LeaseTime.StandsInAnOutageThoughALateReport…` is expected to fail.
