# An unrelated doubt keeps a closed generator's name

**Found by:** a review of the Python client.

**How it shows.** A generator that is closed early keeps its name for a TTL if any block on its loop has been in doubt (D63).

**Cause.** A generator is not told why it is closed, and the library counts only the loop's doubts.

**A fix that was undone.** In 99381b86, a doubt marked the blocks that shared a task with it. If the task that opened a generator closed it, only those marks counted.
An independent test of the clients then had the reader await an older task, whose block was revoked. That error closed the generator, and no mark had reached it.
A rival got the name 5.8 s before a `safe_until` that the reader had read (D15). An idle name is the lesser bug.

The reader may have caught that task's error and closed the generator in peace, or the error may be closing it. The first needs a release, and the second forbids one. In both, the block gets a bare `GeneratorExit`.
The tasks that the reader began in the block pose the same question. At first they ran on, as after any peaceful end, and so worked beside the next holder (D15).
Now the block ends in doubt on the very condition on which it keeps its name, so they are cancelled. The cost is that a reader which caught the unrelated error loses those tasks too. It can begin them under `outside()`.

**Tests.** `test_a_generator_is_released_at_once_after_an_unrelated_doubt` is expected to fail. `test_a_generator_keeps_its_name_if_an_older_tasks_doubt_closes_it` fails with 99381b86, and `test_a_generators_tasks_stop_if_an_older_tasks_doubt_closes_it` with 8d013286.
