# A pool of processes began a block's queued jobs after the doubt

**Found by:** an independent test of holders at work.

**How it showed.** A Python block queued jobs in a `ProcessPoolExecutor`, and was revoked. Two began after `InDoubtError`, one of them beside the next holder (D15).

**Cause.** The pool sends `max_workers + 1` calls to its workers' pipe ahead of time. It counts them as running, and refuses to cancel them.

**Fix.** Each call carries a random path in `/dev/shm`, and its worker does not begin it if that exists (`_process_call.py`). Doubt makes this mark for each call that it cannot cancel, and the call's end removes it.
A healthy block writes nothing.

**What was rejected.** Sending `safe_until` with the call. It goes stale while a healthy job waits for longer than a TTL. The job would have to be submitted again, which loses its place, and fails once the pool is shutting down.

**Still open.** The event loop makes the marks and cancels the calls. While the loop is stalled, the pool goes on with its queue.

**Test.** `test_doubt_stops_a_call_that_a_pool_of_processes_has_fetched`. Its case `stalled-loop` is expected to fail.

**Cost.** One `stat` for each call, and a worker imports `tidelock`. A program that is killed in doubt leaves an empty folder in `/dev/shm` for each call that was running or fetched.
