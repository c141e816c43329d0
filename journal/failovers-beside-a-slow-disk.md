# Failovers beside a slow disk

**Found by:** the simulator, in seeds 9400154 and 9400336 of the [random lasting faults](random-lasting-faults.md#beside-a-slow-disk). Calls took over 10 s (P5b).

The traces show three causes. Each has a story in `tests/sim/needed_disk_test.cc`, told with three seeds. The stories replace the test that ran the two seeds, since any change moves those.

| cause | seed | story | its call | control |
|---|---|---|---|---|
| A candidate hears one sound replica, and one whose writes take 8.6 s. It waits for that disk, and the two sound replicas that it cannot hear are too few to elect another. | 9400154 | `NeededDisk.ACandidate…` | over 40 s | 0.01 s with no slow disk |
| The sound sequencer needs the vote of a replica that is writing a fetched snapshot. The leader waits for six writes, which is too few, and goes back to the faulty sequencer. That one gets small calls saved, so the log is trimmed and the replica needs another snapshot. | 9400336 | `NeededDisk.ASoundSequencer…` | over 40 s | 0.6 s if the replica is not behind |
| A replica that becomes needed is writing a snapshot which the log has already left behind. It finishes that one, and then writes a second. | 9400154 | `NeededDisk.AReplicaThatIsNeeded…` | 14 s | 9 s with one snapshot |

## Fixes

- **The candidate.** A candidate already gave way if its own disk was slow, and replicas that only a sequencer hears might be faster. Now it does so for any disk that it needs, after 1 s. The story's call takes 1 s.
- **The sequencer.** After two failovers for `no_answers`, a needed replica's catch-up is not a stall, for up to 6.4 s. The story's call takes 5 s.

Neither rule affects safety. Both stories failed before. Seed 9400336 now passes. In 9400154, which has the third cause too, the call takes 14 s, where it had come to take 17 s.

**Cost.** If the unheard replicas are of no use, each candidate loses one election of 1 s, at most once in 64 s. If the other sequencer would have worked without the laggard, a third failover can come 6.4 s later than before.

## Giving way too seldom, and too late

**Found by:** an independent tester of that fix, on real processes.

| how it showed | cause | fix | test |
|---|---|---|---|
| The same outage a second time lasted over 45 s. | A candidate gave way only once in 64 s, even if that had helped. | The guess does not count if a call is answered before the slow write could have ended. | `NeededDisk.TheSameCandidate…` |
| Where the unheard replica was of no use, a failover beside a disk of 1.4 s took 12.6 s, and not 8.4 s. | Candidates gave way 1 s apart, so each one's promise took the slow disk another write. | If one write takes over 1 s, they give way after two timeouts. | `NeededDisk.AReplicaThatOnlySequencersHear…` |

To give way that early for any slow disk was tried first. In seed 61002176 candidates then spent their one guess on short writes, and a call took 20 s.

## A failover made the needed snapshot useless

The third story's snapshot was not out of date when the replica became needed: the stamps that it had buffered led from there to the log's end.

**Cause.** The leader took the wait for a stall, and failed over. A new session empties that buffer, and the logs had been trimmed, so the replica needed a second snapshot.

**Fix.** The wait of 6.4 s also comes before the first failover, if the replicas that the leader or any sequencer hears have no majority without that laggard. No failover could be answered sooner.
The second failover does not wait, so a leader that is itself at fault still steps down.

**Test.** `NeededDisk.AReplicaThatIsNeeded…`. **Cost.** If such a laggard is stuck through the leader's fault, the first failover comes up to 6.4 s later.

## Still open

Seed 9400154 still takes 14 s, and was not traced again. Its leader is faulty too, so its failover cannot wait. `Sweep.CallsEndInTimeThough…` is expected to fail. To abandon a useless snapshot was not tried.

Of the 2,500 fresh seeds from 61,000,000, only 61001196 fails, both at 9837135 and with these fixes. Its leader's writes take 9 s, a needed disk's take 147 ms, and a call takes over 30 s. It was not traced, and is in the same test.

A needed replica whose snapshots take much longer than 6.4 s still loses its sequencer before it is done, and with it that snapshot. That is `NeededDisk.ALongSnapshot…`.
No fix was tried. The leader cannot see whether a laggard makes progress, so a longer wait would also delay a failover that would work. Its reports would have to say so, or the leader would have to keep
its log from the snapshot on, and both change the messages.

The tester found the stories less strict than the two seeds that they had replaced, so those seeds run again, and the third story must end within 30 s.
