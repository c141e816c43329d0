# Polling Java's `inDoubt()` filled the heap

**Who found it.** An independent test of the clients.

**How it showed.** `while (!lease.inDoubt().isDone()) work();` ran out of a heap of 256 MB after about four million steps.

**Cause.** Each call made a copy of the lease's future, and the lease kept every copy until its doubt.

**Fix.** All callers share one future. `cancel` and `complete` leave it alone, and `orTimeout` and `completeOnTimeout` return a copy, so no caller hides the doubt from another.
Holding copies weakly was not built: a copy that was passed only to `CompletableFuture.anyOf` would be collected, and its doubt lost.

**Cost.** A program that cancelled the future to drop its callbacks must attach them to a `copy()`, and cancel that.

**Tests.** `DoubtTest.pollingTakesNoMemory` and `noCallerCanEndTheFutureOfAnother`.
