# A Python generator's block was released under its consumer's thread

[8bf0a10](released-under-a-thread.md) missed this case.

**Found by:** an independent tester of that fix.

**How it showed.** In `async with outer: async for lease in rows(): await to_thread(step)`, `outer` was revoked. The lease of the block in `rows` was released at once, and the step ran 3 s into the next holder's lease.

**Cause.** A block asked whether the task that ended it was being cancelled for doubt. But asyncio closes a dropped generator later, in a task of its own.

**Fix.** A generator's block remembers that its consumer was cancelled for doubt. If the generator is then closed, the release waits for the last `safe_until`.
The consumer is [that of the first step](generators-cancelled-the-wrong-task.md): a task that the generator was handed to later must wait for its own threads.

**Test.** `test_a_generator_that_doubt_drops_keeps_its_name`, in `clients/python/tests/test_consumers.py`.

**Cost.** That name passes on up to a TTL later, even if the consumer survived the doubt and closes the generator long afterwards.
