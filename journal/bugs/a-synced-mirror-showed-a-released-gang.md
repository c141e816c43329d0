# A synced mirror and `audit --at` showed a released gang

**Found by:** an independent test of the lease machine.

**How it showed.** `get` showed a member as free. A mirror still showed its holder after a later `sync()` (N24), and `audit --at` showed it for a later time, as complete (H3).

**Cause.** A member's change was recorded and dated when its step came. A sync waited only for the newest revision.

**Fix.** The change has its cause's date. The service says whether it owes changes under a prefix, and the C++ and Go mirrors and the recorder wait for those.
That applies from cluster version 3 on; see [the design](../causes-decide.md).

**Test.** `DeferredChanges.AReleaseThatAReadHasShown…`, `…WhatIsOwedIsPaid…`, `…AMembersReleaseHasTheDate…`, `Trail.CoversNoTime…`, `TestASyncWaits…` and `test_a_sync_waits…`.
The first replaces an expected failure that took the newest revision for all that a sync waits for, which no bounded slot can satisfy.

**Cost.** A sync polls every 20 ms while changes are owed. The recorder makes one more read in a step. Changes are no longer in the order of their times. A client of 0.3.0 does not ask, so its sync is as before.
