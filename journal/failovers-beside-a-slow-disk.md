# Failovers beside a slow disk

**Found by:** the simulator, in seeds 9400154 and 9400336 of the [random lasting faults](random-lasting-faults.md#beside-a-slow-disk). Calls took over 10 s (P5b).

The traces show three causes. Each has a story in `tests/sim/needed_disk_test.cc`, told with three seeds. The stories replace the test that ran the two seeds, since any change moves those.

| cause | seed | story | its call | control |
|---|---|---|---|---|
| A candidate hears one sound replica, and one whose writes take 8.6 s. It waits for that disk, and the two sound replicas that it cannot hear are too few to elect another. | 9400154 | `NeededDisk.ACandidate…` | over 40 s | 0.01 s with no slow disk |
| The sound sequencer needs the vote of a replica that is writing a fetched snapshot. The leader waits for six writes, which is too few, and goes back to the faulty sequencer. That one gets small calls saved, so the log is trimmed and the replica needs another snapshot. | 9400336 | `NeededDisk.ASoundSequencer…` | over 40 s | 0.6 s if the replica is not behind |
| A replica that becomes needed is writing a snapshot which the log has already left behind. It finishes that one, and then writes a second. | 9400154 | `NeededDisk.AReplicaThatIsNeeded…` | 14 s | 9 s with one snapshot |

## Still open

All three stories are expected to fail.
