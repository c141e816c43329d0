# Snapshots after a view change

These bugs cost time, and no right answer.

## A leader that resigned for one missing entry

Sweep seed 4036 broke "one troubled follower never changes the leader". The leader renewed its view to verify a follower that had restarted.
Its log ended at slot 627 and its sync point was 613. Another follower had logged slot 628, so it had the best log, and it had trimmed through 615.
A candidate whose sync point was below its source's trim point resigned and fetched a snapshot, though this one held 614 and 615.

Followers learn what is saved from the sequencer's reads and pulls, so their sync points can pass the leader's. The first suspects, the measured round trips and lost calls, had no part in it.

Two logs of one view that have the same last no-op agree as far as both go. So such a candidate now compares the end of its log with the trim point.
Digests still check what it adopts. `ViewChange.ACandidateNeedsNoSnapshotForEntriesThatItHolds` failed before the change.

## A dead donor's snapshot

17f55aec made `NeededDisk.AReplicaThatIsNeeded…` an ordinary test because its seeds passed. Later 22 of 24 seeds took over 10 s, for two reasons.

- The story assumed that one snapshot is written in time. But its snapshot included the workload's history, which differs with each seed and each new operation.
  At 260 to 290 KB in the two traced runs, the slow disk needed 12 s for it. The stories now keep 8 changes, and get their size from leases. With 400 leases the call took up to 7.4 s in ten seeds.
  With 550, the first choice, one of three seeds was late: the laggard took no offer for 2.9 s, as it does while it publishes a snapshot of its own.
- The stall then outlasted the session, and the leader started a new view. Within one view, the laggard continues from its snapshot with the stamps that it has buffered. It adopts a new view's log only from
  entries, which the leader had trimmed and the dead donor had kept. It finished the snapshot, waited 5 s for the donor, and fetched another: 27 to 34 s.

The laggard now gives up a snapshot that ends before both the new view's start and the leader's trim point, once the donor has answered no echo for a second, or for as long as it had served, up to 5 s.
With 250 leases and a failover as the donor dies, the call then takes 8.9 to 9.4 s in ten seeds.
To give up every dead donor's snapshot would be wrong: without a failover, that snapshot is the quickest way.

A laggard that had finished such a snapshot still waited up to 5 s for the donor's log. The donor's silence during the transfer now counts toward that wait.
`NeededDisk.AFailoverAsADeadDonorsSnapshotEnds…` failed before that change.

### Still open

A snapshot that is being published cannot be given up, and before `upgrade finalize` there are no echoes. Any failover also costs the part that was written.
An adoption that used the buffered stamps, and checked them by the view's digest, would end all three. It was not tried.

Both earlier stories are back. With 550 leases, 30 of 30 seeds now end in time. The first story, `NeededDisk.ADeadDonorsSnapshotWithALongHistory…`, is expected to fail.

## A candidate with a full journal

Seed 9400154 of "random lasting faults" had no service for all the 40 s that the trial waits. A replica whose writes took 8.6 s stood for election 1,400 entries behind, and its journal filled while it adopted them.
A candidate may wait for six writes, which was 51 s here, and it kept every promise meanwhile. It now resigns once a full journal has stopped its adoption for a second.
The call then ends, but still after more than 10 s. That delay was not traced.

## A stuck leader that was elected again

[Later work](busy-leaders-were-deposed.md) mended this. In seed 7522014545838313 at 6434cd31, a leader with a stuck executor resigned for `no_answers`, and stood again 191 ms later, before either peer.
Both peers had lately been deposed or restarted. A stuck replica counts as a poor leader only once it is 1,024 slots behind. Another led 2.4 s after the fault, and the trial's limit of 2.8 s ran out.
