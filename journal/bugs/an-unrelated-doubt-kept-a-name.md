# An unrelated doubt kept a closed generator's name

**Found by:** a review of the Python client.

**How it showed.** A generator that was closed early kept its name for a TTL if any block on its loop had been in doubt (D63).

**Cause.** A generator is not told why it is closed, and the library counted only the loop's doubts.

**Fix.** A doubt marks the blocks that share a task with it. If the task that opened a generator closes it, only those marks count.

**Cost.** If another task closes it, any doubt on the loop still keeps the name, since its reader is unknown.

**Test.** `test_a_generator_is_released_at_once_after_an_unrelated_doubt`.
