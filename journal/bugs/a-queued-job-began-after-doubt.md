# A block's queued executor job began after the doubt

**Found by:** a review of Python's blocks, which left a test that was expected to fail.

**How it showed.** A job of `run_in_executor` waited for a thread, behind `asyncio.wait`. The lease fell into doubt and the block ended. Then the job began (D15).

**Cause.** A block counted its jobs, but cancelled only tasks.

**Fix.** Doubt cancels the jobs that are queued (`_jobs.py`). The loop may be stalled, so a thread also asks the lease just before it begins a job. A pool of processes cannot do that, and relies on the loop.
A `shield` spares a job as it does a task. A job that is submitted after the doubt is a clean-up, and is cancelled only if it is still queued when the time to wind down ends.

**Tests.** `test_an_executor_job_that_has_not_begun_is_cancelled` and `test_doubt_cancels_a_queued_job_unless_it_is_shielded`.

**Cost.** A few calls into the client for each job and each block around it.
