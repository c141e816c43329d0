# A doubted Python block let out a bare CancelledError

**Found by:** an independent test of the fix for [a queued job that began after doubt](a-queued-job-began-after-doubt.md), which had caused it. No release has it.

**How it showed.** Blocks looped on `await asyncio.to_thread(step)`, with jobs queued, and were revoked. About one in ten raised `CancelledError` and not `InDoubtError`, so its task died silently.

**Cause.** A pool's thread saw the doubt before the event loop did, and cancelled the job. The block had not cancelled its own task, so it took the error for somebody else's.

**Fix.** In a block whose lease was in doubt, a `CancelledError` is the doubt's unless somebody else has cancelled the task. That replaces a flag which said the same of a generator's refused step.
A job that is refused also has its blocks reviewed before its waiter resumes, so that the waiter gets its time to clean up.

**Tests.** `test_a_block_is_told_of_a_doubt_that_its_pool_sees_first` and `test_a_block_that_released_in_doubt_may_await_its_cancelled_job`.

**Cost.** None.
