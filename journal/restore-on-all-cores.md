# Restarting with ten million leases

## The problem

When all five replicas restarted with ten million leases, the service [stopped for about 9 s](large-states.md#a-restart-leaves-the-journal-on-disk), against a target of 5.
A restart opens the disk, restores the snapshot and replays the log. The group serves again as soon as one replica has done all three.

## The restore

One thread decoded every record, which was over 80% of a restore. A record does not say how long it is, so threads could not share a piece.

- **Blocks with lengths, in the new format.** Not built, since older snapshots would have needed a second reader.
- **One thread finds where each claim ends, and the others decode.** Kept. It passes over runs of varints eight bytes at a time.
  It scans the next 15 MiB while the others load the last, so no thread outlives a call. If the scan and the decoder ever disagree, the snapshot is refused.

Waiters, cordons and long hosts go back to the calling thread, and clients and the history are still read by one. The index of keep-alive groups is now built in bulk.

With [`lease_costs`](short-paths.md) on 32 quiet cores, a restore took 3.85, 3.44 and 3.39 s at 04e52927, and 1.85, 2.00 and 1.95 s at 2ff61114. The indexes are 0.4 s of that.
A skim, which checks a backup, went from 1.94 to 2.00 s down to 1.23 to 1.28.
The roofline is [0.4 s](flat-tables.md#the-roofline) if the host has backed the pages. On our busy machine it had not, and the kernel's clearing of pages was 59% of a restore's CPU time.

## Replicas take turns at snapshots

Each replica drew its own threshold, between two thirds of the setting and all of it. That spreads replicas only over many snapshots, so in a young cluster all five had a long log at once.
They also wrote their snapshots together, and a disk that they shared then stalled for 40 to 50 ms at a time.

- **Snapshots every 5 s** would bound the replay on every replica, but multiply their cost by six. Not built.
- **Turns by slot number.** Not built: replicas would have to agree on a period, and each knows only its own snapshot's size.
- **Turns by the sequencer's clock,** which every batch carries. Kept, [for large states](../docs/internals/storage.md#large-states). It needs no message.

## Runs

`tidelock bench bench/workloads/large-blackout.toml` kills all five replicas under a million requests a second. These times are its `catch_up_s`, on 32 virtual cores. No run had a violation.

| | machine | the kill | s until the group is back | calls never completed | MB a replica |
|---|---|---|---|---|---|
| 04e52927 | quiet | after 28 s of load, 6 s after the bench ordered snapshots | 9.3 | 19% | 3,565 |
| 2ff61114: the restore, and [faster execution](short-paths.md) | quiet | the same | 6.3, 8.1 | 11%, 14% | 3,515, 3,719 |
| with turns too | shared, with 0.7% steal | after 41 and 44 s, before any order | 4.3, 4.8 | 0.5%, 3.2% | 3,785, 3,801 |

The last row's machine and schedule differ, so it does not show the turns' own gain. Two runs do not show that the 5 s always hold.
In both, the first replica listened 1.1 s after the kill. In the first, it had restored about 1.4 s later, and the slowest follower was still replaying after 10 s.
The generator fell 0.7 and 0.9 s behind, and by the bench's rule latency was normal again only after 22 and 43 s. Both runs had 20 to 30 view changes before the measured time.

The second of them also took a backup of 10.6 million leases with `--rate 100`, in 20.4 s. It waited 7.5 s for the snapshot, copied 1,043 MiB in 10.7 s, and checked the file in 2 s.

A deposed leader that must undo what it ran rebuilds in the same way. We did not time that.

## Catching up is still a miss

`region-catch-up` ran once at 1769d8b1, on 32 cores with 4.4% steal. The generator was 4.5 s late, and calls took seconds from before the first fault, so this run cannot rank commits.
The follower that was 60 million requests behind caught up in 11.1 s. **The empty one took 20.6 s, against a target of 15.** It followed 4.3 s after its last spell of catching up began, and voted 5.6 s after that.
Meanwhile the median window's p99 was 40 to 650 ms, against 15. There was no violation, and the largest replica used 3,984 MB. We did not trace the empty replica's first 10 s.
