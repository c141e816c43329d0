# A Python block left the tasks behind `asyncio.wait` working

**Found by:** an independent tester of the clients.

**How it showed.** A plain `async with lease` waited for two jobs with `asyncio.wait` or `as_completed`. It raised `InDoubtError` in time, but the jobs worked for 6 s in the next holder's lease (D15).

**Cause.** The library followed only what asyncio passes a cancellation on to. These two pass none, and are often given tasks that are not the block's.

**Fix.** A block sets a `ContextVar`, which the tasks that are started inside it inherit. If a cancelled block was waiting for such a task in one of these ways, the task becomes its work when the block ends, or when its time to wind down is over.
Until then the block can stop the task in its own way. A task is spared if it is older than the block, awaits one that is, is behind `shield`, or gave the lease up.

**Test.** `clients/python/tests/test_fan_out.py`, also run on Python 3.12 and 3.13.

**Cost.** `asyncio.wait` no longer shields a task that was started inside the block, even one that was meant to stay, such as the reader of a connection that the block opened. Start that before the block, or wait for `shield(task)`.
The end of 1,000 nested blocks around a wait for 2,000 tasks took 1.2 s.

## Still open

- A task that the block has started, and is not waiting for when doubt comes, works on: the second in `for task in tasks: await task`, or the pending ones between two calls of `wait`. `test_a_task_stops_though_the_block_has_yet…`
  Stopping every task with the mark was tried. It also stops a shielded task, which the documents promise to spare, and would stop every background task that a library happens to start inside the block.
- A block in an async generator sets no mark, since a generator runs in its reader's context, and the reader's own tasks would inherit it. Nor does a mark reach the tasks of a block that a helper task entered.
- A task that awaits an older one is spared, since its cancellation would pass on.
