# Damage that was found in an outage was not mended

**Found by** an independent test of [the scrub](overwritten-bytes.md) (K1, K24). It was a known issue.

**How it showed.** Four replicas were killed, and an entry was overwritten in the WAL of the fifth. That replica logged the damage, had the entry in memory, and still came back `lost` from its next restart.
With the same damage on every disk that has an entry, a committed write is gone (B15).

**Cause.** The only repair was a snapshot of a slot *after* the log's end, and the WAL dropped old segments only when it had something new to write. Both take a commit.

**Fix.** A replica repairs from memory, and needs no commit for it. The WAL and the snapshot store each say whether they are damaged, and two remedies follow from that:

| damaged | remedy | needs |
|---|---|---|
| the snapshot, or any entry up to the sync point | a new snapshot, even of the same slot | a state that has run only committed slots |
| the entries after the snapshot | one write that has all the entries in memory again | those entries in memory |

Recovery already understood such a write, since a view change makes the same one, so no format changed. The old segments are dropped only once it is synced, and a power cut before then leaves the disk as it was.
While slots are being committed, the replica still prefers the snapshot: the rewrite can be 384 MiB in one write, which a serving group should not wait for.
Three ways of asking for a repairing snapshot became one, `Snapshotter::mends_damage()`. `status` now names a replica with damage, and `wait-healthy` waits for it, so a rolling restart does not stop it.

**A wrong guess:** that a new snapshot of the same slot would reach laggards by itself. A donor kept its loan of the damaged file, since the two had the same prefix. It now compares the files.

**The first fix lost data** (found by an independent test, review-a1). A leader with a damaged snapshot wrote the entries after it again, and dropped the old segments. Those still had every slot that the snapshot covered, and a restart would have repaired the disk from them.
The repair relied on the very file that it had found damaged. Now nothing is rewritten beside a damaged snapshot, and a rewrite has all the entries in memory, in case the snapshot has damage that is yet to be found.
`Disks.ALeaderKeepsTheEntriesThatItsDamagedSnapshotCovers` fails without that.

**Cost.** In an outage, one write of the log that is in memory. An election that begins just then waits for that write.

**Tests.** `Disks.ALeadersEntriesThatAreOverwrittenDuringAnOutage…` and `Disks.EntriesThatHaveLeftMemoryAndASnapshot…` replace the expected failure `Disks.BytesThatAreOverwrittenDuringAnOutage…`.
`Scrub.APowerCutAtAnyWriteLosesNothingWhileTheLogIsWrittenAgain` cuts the power at each write.

**The second fix was too narrow** (review-d6). It stopped only that rewrite. Any other write, such as a promise, began a segment, and that dropped the covered ones all the same; 0.5.0 does so too.
The rule is now where segments are dropped: none goes while the snapshot is damaged (`Scrub.NoSegmentIsDropped…`). They do not count against the WAL's bound, since a full WAL would stop the commits that the next snapshot needs.

## Still open

A leader executes slots before they are committed. Once its majority has died, its state is ahead of the sync point for as long as the outage lasts, and no snapshot of it may be published.
So it cannot replace a damaged snapshot, or damaged entries that have left memory. With the default settings, the entries after the snapshot leave memory only beside a snapshot of over 128 MiB.
Its followers have the same entries and can mend them, so a loss takes damage on followers that are down, too.

| option | verdict |
|---|---|
| Undo the uncommitted slots | That rebuilds the state from the damaged files. |
| Publish the snapshot as provisional | Recovery, elections and catch-up all take a snapshot to be committed. A later view may drop its last slots, and the committed ones cannot be separated from them. |
| Let a new leader execute nothing until its view is committed | It adds the tail's execution to every failover, and does nothing for the leader that was running when the majority died. |
| Let laggards vote for the uncommitted slots before they have the snapshot | The slots would be committed, and the leader could then publish. It would also end [the standstill](a-peer-asked-for-a-damaged-entry.md#still-open), and the waits for a needed replica's snapshot. It changes the protocol and its model, and is not built. |

`Disks.ALeadersEntriesThatHaveLeftMemory…` and `Standstill.TwoLaggardsCatchUp…` are expected to fail.
