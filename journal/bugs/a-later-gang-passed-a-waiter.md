# A later gang passed a lone waiter

**Found by:** a real run in overload, whose record is lost. So we cannot say which of the ways below it took.

**How it showed.** A lone waiter that stood behind a gang in a name's line was passed by a later waiter (J2, P8c).

**What we tried to force.**

| way | result |
|---|---|
| A fault in a gang's turn passes a waiter that is heard in time. | Not found. `BesideGangs.NobodyPasses…` grants, cancels, transfers and expires gangs around such waiters at random, and passed before the fix too. |
| The waiter is silent for 2 s, or misses its turn, and a later lone waiter is granted the name. | This is the documented rule, which P8b needs. |
| The same, but the later waiter is a gang that still lacks other names. | A bug, now fixed. In overload it can be the very gang that was ahead, which lapsed and joined again. |
| A gang's end calls many waiters of one client at once. | Still open; see below. |

**Cause.** A name that was kept for a waiting gang went back only to an earlier gang, a cordon or a preemptor. So a waiter that was late once stayed behind the later gang for all of that gang's wait and job.

**Fix.** From cluster version 3 on, an earlier waiter's `Confirm` takes the name back from a gang that is not granted. A keep-alive's answer tells such a waiter to confirm.
On a real cluster, a command that was paused for 0.8 s or 4 s at its turn now gets the name, and did not before.

**Rejected.** To let the keep-alive itself take the name back. Waiters that hear no answers would then take turn after turn, and the gang might never have all its names at once.

**Tests.** `AheadOfAGang.*`, `BesideGangs.*`.

**Cost.** Such a gang waits for one more holder.

**Still open.** A client confirms 128 turns in a round trip, and a turn lasts 500 ms. With 1,000 turns at once and a round trip of 160 ms, 4 of 20 rivals got ahead (`ManyWaitsAndARival.LoseNoOfferWhenAllComeAtOnceOnASlowPath`).
A fix needs one request that confirms many turns. We have not built that.
