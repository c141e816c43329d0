# Whose is a Python block?

**Found by:** an independent tester of the clients, in [three](blocks-in-generators.md) [successive](generators-cancelled-the-wrong-task.md) [fixes](who-reads-a-generator.md).

**How it showed.** With `async with lease` in an async generator, work went on in the next holder's lease, the lease was released under a thread, or the wrong task was cancelled (D15).

**Cause.** Every block was allowed to begin, and its task was guessed later. But Python does not tell who resumes a generator, so no guess is right for all programs (PEP 789).
A helper that takes one step for its caller has the same tasks as a worker that stops early. One test wanted the caller cancelled, and another wanted it spared.

**Fix.** Three rules.

1. [The task is settled as the block begins](../clients/python/tidelock/_scope.py), or the block is refused. The library follows the call stack out to the statement that spans the block's use.

   | the generator | its block |
   |---|---|
   | never yields inside the block | is an ordinary one |
   | yields only once: a fixture, a lifespan, a dependency | is like one on an exit stack: it passes to the tasks that waited for its own |
   | is read by `async for`, or by `anext` in a loop or before an `async for`, also through `wait_for` | belongs to that loop's task, or to another that is later found in an `async for` over it |
   | is read in any other way | is refused |

   A task that is just `enter_async_context` is refused too, if nobody waits for it and its stack is in no `async with`.
2. A generator is not told why it is closed. So after any block's doubt, its name stays taken until its last `safe_until`.
3. What a cancelled task leaves running is cancelled until it ends, even after the block or the task has ended.

These replace the search for a consumer among step tasks, and the record of which task's doubt closed which generator.
Trying them on later Pythons showed two more faults, both fixed: an eager task (3.12) had no waiter yet as its block began, and on 3.14 no task was found inside an exit stack.

**Test.** `clients/python/tests/test_scope.py` and `test_consumers.py`. They were run on 3.11, 3.12 and 3.13, and on 3.14 with a fake service. CI runs them on one version.

## Cost

- Programs that worked while their leases were healthy now get a `RuntimeError`: steps in tasks of their own, as for `asyncio.wait` or `shield`; a single `anext`, also in a helper that a loop calls; and a reader that is compiled code.
  So does a fixture whose `yield` is in a loop, and an unawaited `enter_async_context` on a bare stack. The refused lease is released, as if the block's first line had raised.
- A generator that yields once, and is left open by a task that stepped it with `anext`, now passes its block to that task's supervisor. A needless cancellation is the lesser harm.
- After an unrelated doubt, a `break` from a generator frees its name up to a TTL later.
- The library [reads the bytecode](../clients/python/tidelock/_bytecode.py) of the functions around a block in a generator, once for each. A new Python needs these tests.

## Still open

Each has a test that is expected to fail, and a line in the README's known issues. None can be refused, since it begins just as a sound program does.

| what | it begins like |
|---|---|
| A helper coroutine that nobody waits for opens a block and ends. No task is cancelled. | A task that closes its own exit stack in a `finally`. pytest's fixtures are such helpers, too. |
| A loop is left, and another task reads on with `anext`. Only its steps are cancelled, and short ones are missed. | Any loop over a generator. |
| A block that a failed worker left open cancels a distant supervisor. | [A set-up that failed](who-reads-a-generator.md), whose caller works on under the lease. |

**Considered.** Refusing every `yield` inside a block would close the second, but would break each `async for` over such a generator, as in a streamed response.
Cancelling all tasks of the loop would close the first, but one leaked block would then stop a whole server.
