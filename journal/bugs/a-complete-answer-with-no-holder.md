# `audit --at` was complete, but named nobody

**Found by:** an independent test of the operator's tools.

**How it showed.** A lease began before the trail did, and was released before the first listing reached its name. The answer had only its token, but said `complete=true` (H3).

**Cause.** Only the time decided whether an answer was complete. A release names whoever sent it, who need not be the holder, so the files do not have that holder's name.

**Fix.** An answer is complete only if each of its holders has a principal.

**Test.** `Trail.CoversNoTimeWhoseHolderItCannotName`. `Trail.NeverGivesAWrongAnswer…` now checks the same.

**Cost.** Such a query exits with 1.
