# A wrong date revived a key that was rotated out (partly open)

**How it showed.** The operator's date was an hour ahead during `rotate-principal --grace 0s`, and that write was lost. `accept-loss` [repeated it](graces-that-came-back.md) with an hour's grace, so the leaked key acquired leases (D50).
Each further run rotated again, and ended the key that had been handed out (D39). With a date 40 days ahead the grace was refused as too long, every run exited 4, and no later principal's revocation was repeated.

**Found by:** an independent tester of that fix.

**Cause.** The record held only the date at which a grace ends, and the new key's serial number came from the present date alone.

**Fix.** The record holds the grace's length too, and no date can give more than that. A repeated rotation draws its serial number above every one in the record. One principal's failure no longer stops the changes of the rest.

**Test.** `LostKeys.AWrongDateDuringARotation…`.

**Cost.** One more number in each line of `cluster.key.revoked`, which no release has written yet.

**Still open.** A grace above zero that ended in the lost writes can come back, for no longer than the date's error or the grace itself. Only dates are left to say how much of it has passed: the surviving disks saw none of it, and a monotonic clock does not outlast a power cut.
Ending every grace at a loss would deny clients that were promised their time. Expected to fail: `LostKeys.AGraceThatEndedStaysEndedThoughItsRotationsDateWasAhead`.
