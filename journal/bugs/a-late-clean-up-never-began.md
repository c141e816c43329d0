# On Python 3.11 a late clean-up under `wait_for` never began

**Found by:** a review of Python's blocks, which left a test that was expected to fail.

**How it showed.** A task was cancelled after `safe_until`. Its `finally` awaited `wait_for(clean_up())`, which never ran. On Python 3.12 it did.

**Cause.** No new task begins after `safe_until`, and 3.11's `wait_for` starts one.

**Fix.** If a task that has had its cancellation starts one and awaits it in `wait_for`, that one counts as having had it too. It has the same time to wind down.

**Test.** `test_a_late_clean_up_may_have_a_timeout`.

**Cost.** None.
