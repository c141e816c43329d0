# A sweep of 41,291 fresh seeds

**Found by** the simulator. No seed broke a rule of safety. Five missed a bound on time or traffic, all at 4ef3729d. After later fixes, at b27888aa, 2,763 more seeds passed.

| trial at 4ef3729d | seeds | failed |
|---|---|---|
| plain, of which half begin at cluster version 1 | 24,000 | 4 |
| `version 2` | 3,872 | 0 |
| `random lasting faults` | 2,250 | 1 |
| `clean stops` and `moves` | 3,872 | 0 |
| the three trials of resizing, `replacing` and `torn changes` | 4,534 | 0 |

## A leader that is stuck in a rebuild

**How it showed.** In seed 49606400090832955 of `random lasting faults`, nothing was answered for 40 s (P5b). A replica's executor hung. It fetched a snapshot, and was then elected.

**Cause.** `Executor::submit_rebuilding` tells the failure detector of work in every turn, whether or not the state machine has finished a job. The timer that finds a stuck state machine watches only slots.
The leader would make way for a follower that is 1,024 slots ahead, but a sequencer that gets no answers stamps two slots a second.

**Fix.** The first plan was a timer for the jobs of a rebuild, whose limit might be too short for a large state. None is needed. A replica that rebuilds reports slot 0 as executed, so the rule for a follower that is far ahead
already covered every log of over 1,024 slots, and only young clusters stood still. Now any executed slot is far ahead of a rebuild. Nothing changes for a large state.

**Test.** `Standstill.ALeaderWhoseStateMachineIsStuckInARebuild…`.

## The other four

- **12544375506600805 and 23256795191444618** stand still after the storm. One disk went back to a copy from before its first view, and another rebooted. The first never sends its promise.
  By reading, that is [the cost of a rule at cluster version 1](two-lost-beside-an-old-release.md): the operator must empty that disk and run `trust-disks`, and the simulated one does not empty it.
  `TrustDisksInAnyGroup.IsNotNeededAtVersion1…` is expected to fail. It has three replicas, which resume by themselves at version 2, and after those two steps at version 1.
- **28045500032745656** has a bare majority with writes of 720 ms. Slots are answered throughout, but a new client's calls take over 10 s. It looks like [a known kind](failovers-in-overload.md#the-failing-seeds), and was not traced further.
- **56184632734909728** sends 1.92 datagrams a call in an outage of 60 s. That is a known kind too, and was not traced.

## Earlier seeds

The [nine seeds with twins](review-of-copies.md) still cannot be replayed, since neither their numbers nor their plan was kept. Their check failed in none of these seeds, which do not have that plan's many twins.
[Seed 10448367662399889](two-false-alarms-of-the-simulator.md#seeds-that-were-not-fixed) passes at 4ef3729d. A second reading of its old trace agrees that lease time stopped 95 ms after a slot was answered, and did not explain the check's count either.

## 5,000 more with lasting faults

At 4f6908e2, two of 5,000 seeds from 32096478474272768 failed.

- **32096478474277237** stood still for 40 s. A replica whose executor hung at its restart was elected, and stayed. That is [the stuck rebuild](#a-leader-that-is-stuck-in-a-rebuild).
- **32096478474276720** failed "no token is issued twice", which was the check's mistake. A redemption of 100 ms had round trips of 111 ms, so it ended as too late, with no lease. The same client's retry went on from it, and ended with that same write's reply.
  The saved log has one grant. The check now lets a token come again only from the same write, and only after a redemption that ended as too late. The seed then passes.
  An independent reader agreed that the old check was wrong, and asked for that narrow form: the first version excused a repeat after any reply that gave no lease.
