# A late job under a shielded `wait_for` never ran

**Found by:** an independent test of 8b2402ab, which caused it. No release has it.

**How it showed.** After the time to wind down, `await shield(wait_for(loop.run_in_executor(pool, clean_up), 5))` dropped the clean-up.

**Cause.** A job that is too late waited in a task of the block, which the gate let begin only if that task was shielded. Here the shield is on its sibling, the task of `wait_for`, which had not yet begun to wait.

**Fix.** The job's task is born outside the block, and decides for itself. It submits the job if it is shielded, or if one turn of the loop later a shielded task waits for it.

**Test.** `test_a_late_job_in_wait_for_runs_only_if_that_is_shielded`.

**Cost.** A late job that nothing shields is cancelled one turn later. So is one whose shielded task awaits something else first: such a task must submit the job itself.
