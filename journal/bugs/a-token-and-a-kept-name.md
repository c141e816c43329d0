# `preempt` with a token was busy for a name that nobody held

**Found by:** an independent test of the lease machine, from reading 3615f92.

**How it showed.** The victim had ended, and the name was kept for a waiting gang. The preemption failed as `busy` (N32).

**Cause.** Any obstacle counted as "others have taken the token's place", even the line.

**Fix.** At cluster version 3 that refusal needs holders that leave no room. Otherwise the preemptor takes a reserved place.

**Cost.** A logged result changes.

**Test.** `Preemptors.WithATokenTakeAFreeNameThatIsKeptForAGang`.
