# Timeouts that follow round trips, and one kind of backoff

**The problem.** Fourteen known issues were laid to fixed timeouts. Only candidates and leaders measured round trips, and only to replicas. A round trip of over 500 ms counted as zero.
Each remedy had a cooldown of its own, in nine fields. Three regions needed `failure_timeout` set by hand.

**The choice.** [The rules](../docs/internals/replication.md#failure-detection) stay, since each has a story. Their durations changed.

| change | the stories that it mends |
|---|---|
| Every replica sends an `Echo` to all servers but the proxies, five times a second. One number, the round trip that it needs, stretches all its timeouts. | `Distance.AReplicaThatIsOverFour…`, `…AnElectionEndsThough…`, `…TheSequencersAreVeryFar` |
| Failovers in vain raise the allowance for far links, by the function that did so for slow disks. | `Distance.AGroupOfThree…` |
| An echo says how far its sender is from a majority. A leader that alone is far gets little allowance, and steps down at its first stall. | `Distance.ALeaderThatAlone…` |
| An echo names the standbys that its sender could use, so a leader need not guess. | `Standstill.ALeaderThatHasSteppedDownInVain…` |
| One `Backoff`, which doubles and is randomized, has four uses in place of the nine fields. The second complaint waits 1.2 s, not 3.2 s. | `Standstill.ASecondSequencer…` |
| The order of candidates follows the round trip, not `failure_timeout`. | `Handover.ThatNoOtherCanWin…` |
| A replica whose fetch of a snapshot makes progress says so, in the field that a full journal uses. The stall timer pauses if it is needed. | It replaces a guess from write times. |
| A frontend keeps its detour if the direct link's last return got no answer. | `Standstill.AProxyKeepsItsDetour…`, which is new: the longest call took over 15 s, and takes 1.5 s |

The first seven were built together, so which mends which story is by reading.

## Measured

All in the simulator, against 1ddacdcb. The regions are those of `regions_test.cc`, 70, 110 and 150 ms apart, but each is cut off for 80 ms only about every 19 s.

| | before | after |
|---|---|---|
| three regions for ten minutes: candidacies; views | 58; 29 | 0; 0 |
| the longest call when the leader's or the sequencer's region is lost, 14 runs | 0.76 to 1.62 s | 0.83 to 1.30 s |
| the same for another region, 22 runs | up to 1.24 s | up to 1.27 s |
| a LAN: the leader is killed; the sequencer is | 16.3; 16.6 ms | 17.0; 16.6 ms |
| the leader freezes; the sequencer does | 51.4; 51.6 ms | 51.4; 51.4 ms |
| views in six minutes, while every server keeps pausing for up to 40, 80, 200 or 600 ms | 0, 507, 549, 467 | 0, 530, 541, 453 |
| random lasting faults | 3 of 5,000 seeds, at 6e4b9bf | 0 of 5,250 fresh seeds, of which 750 ran before the change to detours |

A draft also lost a region in 84 runs after handovers and failovers. The longest call took 1.62 s. The stalls on a LAN are the longest of 20 phases; no timeout differs there, but the disks' random draws do.

**The code is not shorter,** as it was meant to be. `src/` grew by 77 lines. The arithmetic of round trips and the cooldowns shrank, but the echoes and the two rules that use them are new.

## What failed, or was not needed

- *The farthest peer, whatever its state, after a failover in vain.* A far newcomer, whose vote could not count, then shielded a stuck leader for 2.7 s.
- *One estimate from a leader's echoes and heartbeats.* It keeps the least sample. So where only heartbeats were slow, no answer seemed fresh, and no replica was admitted. A leader goes by its heartbeats.
- *A smoothed round trip with its deviation, as in TCP,* was rejected on paper. Queues at the peak would lengthen the stall after a freeze. The least recent sample measures distance alone.
- *Spacing candidates by the round trip* was not needed. Two that collide have the same view number, and the higher place wins at once. Of the 14 losses, 13 took one view.
- *Counting a flapping link as failed for longer* left calls of over 15 s. The frontend did take its detour, but left it 20 ms later.

## Still open

- Before `upgrade finalize` no echo is sent, since 0.2.0 would count it as malformed. Followers then measure nothing, and nobody times the sequencers.
- `NeededDisk.AReplicaThatIsNeeded…` still failed at ef8d18e9, though no failover interrupted the snapshot. It passes since later changes, of which none addressed this cause. In the traced run the donor dies, and with it the log after the snapshot.
  The replica writes that snapshot for 5 s more, waits 4 s for the dead donor's log, and fetches another: 18 s. It would have to give up a snapshot whose donor answers no echo. [It now does](bugs/snapshots-after-a-view-change.md#a-dead-donors-snapshot), in most cases.
- Frontends still judge their links by six times `failure_timeout`, and the controller counts rounds.
