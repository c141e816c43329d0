# A Python block could end as if it had never been in doubt

**Found by:** two independent tests of 3615f92, one of holders at work and one of the other reports' leads.

**How it showed.** An `async with` block started a worker, and then left because of a doubt. The worker was never cancelled, the name was released at once, and a fence was lowered.
The worker took some 470 steps beside the next holder (D15). There were four ways to leave: after `wait_for_doubt` or a look at `standing`; by an error of `renew`;
by a call that the client's closing ended; and by catching the cancellation while a late renewal succeeded.

**Cause.** A block kept its own record of doubt, which only a review on the event loop updated, and its end read that record. Whatever saw the doubt before the review outran it.
A late renewal erased the record, except for a flag that counted only if the block ended with an error. `release()` inside a block, and the end of an inner block, read the same record.

**Fix.** The C++ client notes since when a lease has been held without a break (`Holding::held_since`, and `tidelock_lease_held_since` in C).
A block ends, or gives its lease up, without doubt only if that time precedes the block's start. At its end the same must be true of the blocks around it.
Otherwise its tasks are stopped, its name and its fence stay, and it raises `InDoubtError`. A review asks the same question, so it also acts on a doubt that passed while the loop was stalled.
The block's own times now say only how far the stopping has got.

**What was rejected.**

- A review at the top of `__aexit__`. The finders tried it: it misses a doubt that has passed, and raises nothing.
- Failing a block that a clean-up enters after an outer doubt, and completes. It would keep its name for a TTL, and its fence would kill a program that had done all it should.
- Raising from a blocking `with` whose lease is in doubt, but safe. Its only work is its thread, which has stopped in time. It does now raise if it gave up a lease that had lapsed.

**Tests.** `test_endings.py` has the product of 6 causes, 2 orders, 3 nestings and 9 endings; 165 of those 324 cases fail at 3615f92, as do 4 of its 36 for a blocking `with`.
`test_fence.py` has three more programs that must be killed. `CApi.ADoubtLeavesATraceThoughARenewalEndsIt` checks the source.

**Cost.** A block that notices a doubt and returns now raises `InDoubtError`, and its name passes on at `safe_until` unless the program calls `release()`.
A block's end makes one call into the client for each block around it. The C interface gains a function. No format or protocol changes.
