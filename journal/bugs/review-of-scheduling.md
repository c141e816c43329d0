# An independent review of adoption, cordons, preemption, gangs and the audit

The authors had tested each feature alone. This review read the code for their combinations. Reading found every bug below, and a test then showed it.

## The lease machine

| bug | the missing rule | test |
|---|---|---|
| **Two holders of one name (J1).** A silent preemptor was skipped, and a gang was granted its name. The preemptor returned before that member had its token, and took the name. The gang became held, and listed the preemptor's token as its own. | Only a pending gang can lose a turn. Writes that give a name already brought its member up to date, but a `Confirm` or a keep-alive gives none. | `Gangs.APreemptorThatReturns…` |
| A principal could redeem or adopt gangs beyond its quota (J4), since members change their owner some slots later. | The members are promised to the new owner at once. | `Gangs.CountAgainstTheirNew…` |
| A preemption of over 32 holders was no action, though some of its changes name nobody. | It is recorded as a revocation is. This test was written with the fix. | `Who.APreemptionOfMany…` |

## The audit

All four gave a wrong answer with `complete=true` (H3).

| bug | the missing rule | test |
|---|---|---|
| A listing ran ahead of the changes, and a gap followed. A holder that had left meanwhile was missing, and one that had come was shown before its grant. | A listing ends only when the changes have caught up with it. | `Trail.AListingThatIsAhead…` |
| Such a listing showed an adopter as the holder before its adoption. | A listing only fills in what the changes lack. | `Trail.AnAdopterThatIsListedEarly…` |
| After a gap that hid an adoption, the old principal stayed the holder. | A token is not proof of the same holder across a gap. | `Trail.AnAdopterIsTheHolder…` |
| Whoever set a value became the holder. | Such a change has `keeps_actor`. | `Trail.WhoeverSetsAValue…` |

## What held

`Combinations.*` mixes the operations at random, checks beliefs and cordons, and compares a machine that keeps restarting from snapshots with one that does not.
It passed 240 seeds after the first fix, with one principal. Its four seeds had also passed before that fix, so it is no substitute for reading.

A real cluster of 2b3d9dc was upgraded server by server, and refused the new operations until `finalize`. The old command then renewed, transferred and released a lease with a gang, and saw cordons as documented.
For 45 s, 13 callers of a gateway mixed gangs, adoptions, transfers, cordons and preemptions, and repeated 30% of their idempotency keys, through seven deaths of the leader and seven failovers.

| run | beliefs | overlaps | audit answers that differed, of 60 |
|---|---|---|---|
| the script released a saved handle when its adoption failed | 50,830 | 76 | 2 |
| it did not | 41,076 | 0 | 0 |

The first script did what [scheduling.md](../../docs/scheduling.md) forbids, and the mistake was easy to make. A backup from the second run restored with its cordons and no gang, and the trail marked the gap.
`accept-loss` was not run beside gangs.

## The golden test

`operations_test.cc` pinned `Failed::Reason::kLast`, so that nobody could add a reason unawares. It now pins `kUnknownClient` twice. The recorded file is unchanged, and only a request with a condition can get the new reason, so the edit is sound.
But it left only a fuzzer to notice the next reason. `Protocol.SchedulingResults` now pins the last one.

## Still open

Gangs are [counted loosely](../../docs/known-issues.md) near the limits on waiters. That is from reading, and has no test.
