# One `Mirror.Sync` could delay another in Go

**Found by:** an independent test of the clients.

**How it showed.** By reading only. It could not give a wrong answer, since each call waits for its own revision.

**Cause.** A slow call overwrote the revision that a later call needed with a lower one. The mirror then stopped asking, and on a quiet prefix the later call waited for the next push.

**Fix.** The needed revision only rises.

**Tests.** `TestASlowSyncLeavesWhatALaterOneNeeds`, which sets that revision directly.

**Cost.** None.
