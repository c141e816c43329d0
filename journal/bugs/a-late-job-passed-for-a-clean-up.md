# Jobs that a stalled Python block queued passed for a clean-up

**Found by:** an independent test of holders at work.

**How it showed.** A block's step stalled past `safe_until`, and then queued executor jobs. Some 50 began while the next holder had the name (D15).

**Cause.** Every job that was submitted in doubt counted as a clean-up, and got an eighth of the TTL. One that was submitted after that time was never stopped.

**Fix.** A job that is submitted in doubt has as long as its task: until `safe_until`, or, if the task has had its cancellation, until the time to wind down ends.
A job that is too late from the start waits in a task, which begins only if it is shielded. If it went straight to the pool, a thread could refuse it before its caller had reached `shield`.

**What was left alone.** The same test saw queued jobs begin after `safe_until` in a block that had ended by its own error, without doubt. Such a block lets its tasks go on, and its jobs too:
N41 keeps the name for them only until `safe_until`. To cancel them would drop the work of programs whose leases were never in doubt.

**Tests.** `test_a_job_that_is_submitted_in_doubt_has_as_long_as_its_task` and `test_a_job_that_is_no_clean_up_does_not_begin_after_safe_until`.

**Cost.** After the time to wind down, a block's tasks and callbacks need `shield` or `outside()` to run a job, as they do to start a task.
