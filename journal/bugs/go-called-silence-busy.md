# Go said that a gang of unused names was busy

**Who found it.** An independent check of a record under faults, at 3615f924.

**How it showed.** `AcquireGang` failed as `ErrBusy` if its context ended during a step.

**Cause.** `giveUp` took any silence after the first step for the end of a wait.

**Fix.** It says busy only if the service's last word was that the gang waits.

**Cost.** None.

**Tests.** `TestACancelledGangOfFreeNamesIsNeverBusy`.
