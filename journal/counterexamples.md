# Counterexamples

Each broke a draft of this design or a published protocol, and is told as a story in `tests/sim/*_test.cc`.

| | what went wrong | story |
|---|---|---|
| 1 | Votes that match on view and slot alone save a request after a no-op that the followers lack. | `Gaps.NothingIsCommittedAfter…` |
| 2 | A leader forgets a no-op that it sent, resumes its view, and saves the request instead. | `Gaps.ALeaderThatForgets…` |
| 3 | A view starts from a promise whose sender was wiped and has since helped an older view. | `Restart.AViewDoesNotStart…` |
| 4 | A wiped replica recovers from peers that never saw what its old vote is about to save. | `Restart.AWipedVoter…` |
| 5 | A replayed `StartView` cuts back a live log, or verifies a wiped replica. | `ViewChange.AReplayed…`, `Restart.MessagesFor…` |
| 6 | A laggard claims a view before it holds that view's log, and helps to form the next. | `ViewChange.ALaggard…` |
| 7 | An old view's no-op enters a current log through gap repair. | `Gaps.RepairDoesNotCarry…` |
| 8 | A follower that missed a no-op executes the request, and takes a snapshot. | `Gaps.AFollowerThatMissed…` |
| 9 | An old directory is restored on a machine that was not rebooted. | `Restart.AnOldDirectory…` |
| 10 | Readings of 100, 50 and 100, or overlapping sessions, make lease time gain. | `LeaseTime.GainsNothing…` |
| 11 | A waiter believes for a TTL from its confirmation, but its lease began earlier. | `LocalValidity.AWaiterThatConfirms…` |
| 12 | A result is evicted, and `resolve` then reports "not executed". | `Retries.AWriteWhoseResult…` |
| 13 | A leader wakes after three TTLs, and expires leases or answers a read. | `ViewChange.ALeaderThatSlept…` |
