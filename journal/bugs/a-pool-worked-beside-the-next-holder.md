# A pool of processes began jobs beside the next holder

**How it showed.** A lease was revoked while its event loop was stalled. A `ProcessPoolExecutor` went on beginning the block's queued jobs after a rival had the name (D15).

**Cause.** A worker began a job unless it found [a mark](a-process-pool-fetched-ahead.md), and only the loop made marks. Silence meant yes.

**Fix.** Silence means no. The library's thread keeps `safe_until` in shared memory (`tidelock_lease_publish`), and a worker begins a job only before the doubt that this time implies.
A job that was submitted in doubt has until `safe_until`, as in a pool of threads. A block that ends in peace sets the time to infinity.

A worker cannot see a `shield` that a stalled loop has yet to note, or a renewal that is just arriving. So it only declines, and the loop then cancels the job or submits it again.
Any other kind of executor may run on another machine, with another clock. It is refused unless the job is under `outside()`. A subclass of either standard pool is treated as a pool of processes.

These were weighed, and only the last was built:

| option | fails when |
|---|---|
| Another Python thread makes the mark. | A C call holds the interpreter's lock, or the process is paused or killed. |
| A deadline that is fixed at submission. | The queue is longer than a TTL. |
| A file in `/dev/shm`. | A kill leaks it. |
| A memfd, opened through `/proc`. | The program has dropped its privileges, which hides its descriptors. |
| A System V segment, marked for removal at once. | The worker is in another IPC namespace, or a filter forbids the calls. The job then fails with an error, and does not begin. |

A segment has 32,768 slots and lasts as long as its process. A slot carries a serial number, so a worker never mistakes a slot or a segment that has been reused.

**Cost.** A worker attaches the segment once for the job and once for each block. A job that is submitted again loses its place in the queue, and fails if the pool has been shut down.
While the loop is stalled, a revocation stops new jobs a quarter of the TTL before `safe_until`, and not at once.

**Tests.** `test_pools.py`.

## A job that had begun

**Found by:** an independent review (K4). A job that was running at the doubt went on beside the next holder, in a pool of threads or of processes. So did one that a timeout had abandoned, once its block had kept the name until `safe_until`.
And a fence admitted remote executors, though it kills only the program.

**Cause.** The rule was checked once, when the job began. `concurrent.futures` cannot cancel a running job.

**Fix.** The rule holds while the job runs: it is cancelled a sixteenth of the TTL before `safe_until`, and only what that cannot stop is killed.

- In a worker process, a native thread follows the shared time (`job_guard.h`). It sends a signal, whose handler raises, and moves a kernel timer that kills the worker. It needs neither the interpreter's lock nor the program.
- In a pool of threads, one thread of the program raises the exception in the job's thread (`_interruption.py`).
- Each job has a permit for each block, so a block that ends in peace frees only the jobs that are still wanted.
- A fence no longer admits an unknown executor.

| option | why not |
|---|---|
| Cancel at the doubt, as for tasks. | A thread that polls `safe`, as the manual asked, would have its clean-up broken. An exception at any line is the last resort, so it comes last. |
| Only kill the worker. | Each outage would break every pool. |
| A Python thread in the worker moves the timer. | A healthy job in a long call that holds the interpreter's lock would be killed. |
| No timer: the native thread kills. | After a pause of the whole group, the job and that thread race. |
| Fence the program while a thread's job runs. | `getaddrinfo` is such a job, and hangs in just the outages that cause doubt. |

The first design raised in the thread wherever it stood. But a thread mostly yields the interpreter's lock while it waits for another lock, and Python 3.11's `logging` takes its lock outside a `try`. So the exception waits while the innermost function is one of `logging` or `threading` that takes or releases a lock.

An independent test of this fix found two gaps. It matched those functions by name alone, so a user's own `release()` was never cancelled (review-c1).
And it took `BrokenProcessPool` for the job's end, though a worker can outlive the pool's `SIGTERM` (review-c2). Such a job now stays in its blocks, which costs the name a TTL.

Each of those two fixes caused a bug, which the next independent test found.

- A job of a broken pool also kept the fence up, which killed a healthy program after its block had ended (review-d1). A fence cannot reach a worker, so such a job now keeps only the name. The fence is lowered once the block's other jobs have ended. `test_a_broken_pool_does_not_keep_a_fence_up`.
- The list of modules left out `multiprocessing.synchronize`. A job got its lock and its exception together, and the lock stayed taken for ever (review-d3). That module is now listed, and so is `importlib._bootstrap`, by reading alone. `test_a_cancelled_thread_leaves_no_lock_of_multiprocessing_taken`.

**Cost.** A program that submits jobs in blocks has one more thread. A job in a worker process costs a thread and a timer.
An empty job in a block took 160 to 200 µs in a thread, against 90 to 140 in 0.5.0, and 650 µs in a process, against 220 to 370. Those are medians of 1,500, in three alternate runs, on 32 cores with a load of 130. While the job's end waited for the guard's thread, it took 3.9 ms.
A worker that is paused for most of a TTL is killed though the lease is good, and so is one whose `shield` a stalled loop has not seen.

**Tests.** `test_begun_jobs.py`.

### A cancellation at a lock

**Found by:** independent tests (review-d4, review-e2, review-e4).

- A job whose time came while it waited at a `Condition` ran 26,077 and 43,331 short steps once it had the lock (d4).
- A job that took turns at a `multiprocessing.Lock` was never cancelled, and made about 790 steps in 8 s beside the next holder (e2).
- A worker process left such a lock taken in 5 of 9 runs (e4).

**Cause.** The interrupter put the exception off by looking again later. It can look only when the job yields the interpreter's lock, and a job that contends yields it only at the lock. The signal's handler put nothing off.

**Fix.** One rule, in `_locking.py`: a cancellation that finds the job in the code of a lock is raised by the job's own thread, at its first step outside. A profile function does that, before the next call, or as the release returns.
A signal's handler sets that function itself. For a thread, we had thought it impossible, since Python 3.11 cannot set another thread's. But the interrupter can put an object among the locals of the waiting frame. The job's thread frees it as it leaves that frame, and its `__del__` sets the function.
The interrupter still looks every millisecond, for a loop that makes no call, and for a frame that something else keeps alive. Whichever thread comes first raises, once.
Our own stress test then left 2 locks taken in 350 cancellations, with a switch interval of 50 µs: the job had moved on between the interrupter's look and its exception. The native call now raises only if the thread is still in the frame that was seen.
A worker that has yet to get a `multiprocessing` lock is cancelled at once, or a long wait would end in its kill.

| option, by reasoning alone | why not |
|---|---|
| Bound the deferral. | The job works until the bound, and then the lock is left taken. |
| Make the exception pending as the frame returns. | If the body makes no call, it arrives at the start of `__exit__`, before the release. |
| A trace function, which sees lines. | The line that leaves a `with` is reported before `__exit__`, and outside its protection. |
| Profile every job from its start. | It slows all jobs, for a rare event. |

**Cost.** Nothing until a job is cancelled at a lock. That ends a profiler of its thread. Statements that call nothing still run until the release or the interrupter's next look. A worker that waits for one of its own threads' locks until `safe_until` is killed, where the signal used to end the wait.

**Tests.** `test_a_thread_that_waited_at_a_condition_takes_no_further_step`, `test_a_thread_that_is_seen_only_at_a_lock_is_cancelled`, `test_a_cancelled_worker_neither_keeps_a_lock_nor_waits_for_it`.

### A finalizer dropped the cancellation

**Found by:** an independent test (review-f2), in the fix above. A job rebound a variable under a `Condition`, and the old object had a finalizer. The job was never cancelled, and made about 50 steps beside the next holder in 5 s.

**Cause.** The job's next call was that finalizer, and Python drops an exception that leaves one. The only cancellation had been used up. An exception from the interrupter or a signal could always land there by chance; the deferral aimed at it.

**Fix.** A cancellation that the job did not catch is not used up. `Interruption.__del__` looks at the outermost frame that the exception reached. If the job still runs and that frame is not on its stack, the thread raises it again before its next call. Threads and workers share this rule.

| option, by reasoning alone | why not |
|---|---|
| Spare finalizers by name. | A weak reference's callback can have any name, and chance hits stay lost. |
| Raise again whenever the exception is freed. | It would interrupt the clean-up of a job that has caught it. |
| Leave the second try to the interrupter. | It can find the job at the lock again, and aim at the next finalizer, for ever. |
| `sys.unraisablehook` | It is the program's, which may replace it at any time. |

**Cost.** The finalizer that is hit does not run to its end. A job that keeps the exception, or wraps it in another, and drops it after the function that caught it has returned, is cancelled again. An `unraisablehook` that keeps the exception, as pytest's does, puts the second try off for that long.

**Test.** `test_a_cancellation_that_a_finalizer_drops_reaches_the_job_once`.

### Still open: a run of finalizers

An independent test (review-h2) found that the next call can be another finalizer, which drops the exception again. When a job lets go of 200 such objects at once, none of their finalizers runs. The job is still cancelled.
Waiting until no finalizer runs would spare a job that works inside one, so it was not tried. `test_a_cancellation_ends_at_most_one_finalizer` is expected to fail.

### Still open: locks that are taken in line

`multiprocessing`'s `Value.value` and `Queue.get` call the C `acquire` themselves, before their `try` (review-f3). An exception that became pending during that wait arrives between the two.
We did not add them to the spared code. `Queue.get` also waits for an item, so a spared call would take one and lose it, and a worker that waited there would be killed. The accessors of a `Value` belong to no module.
`test_a_thread_that_waited_for_a_shared_value_leaves_its_lock_free` is expected to fail.

### Still open: an exception that is already pending

An exception that is set outside a lock's code arrives where the interpreter next looks for one. If that is the start of a Python `__exit__`, the lock stays taken. The job is cancelled all the same.
The stress test cancels a tight loop over each of 14 uses of locks. Python 3.11 left no lock taken in 2,800 cancellations. Python 3.13 left 27, as it did some before this fix, presumably since it does not look for an exception straight after it regains the interpreter's lock.
Waiting for a safer place would spare a loop that makes no call for ever. `test_a_cancellation_just_before_a_release_leaves_no_lock_taken` is expected to fail.

### Still open: a thread that no exception reaches

A thread's job that swallows the exception, or stays in one call into C, goes on. Only the death of the program stops it, and a fence does that. The processes that a job has started go on too.
`test_a_thread_that_swallows_its_cancellation_is_stopped` is expected to fail.
