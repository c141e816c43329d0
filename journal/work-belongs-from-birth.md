# Work under a lease belongs to it from birth

**The problem.** At doubt, a Python `async with lease` block looked at what its task was awaiting, and cancelled that (`_tasks.py` in 2b3d9dc).
Every way of waiting needed its own guess, and 28 test cases were expected failures. Nine small programs took 155 to 271 steps each in the next holder's lease,
and 954 of 1,000 random trees of tasks took a late step. More guesses could not finish the job, because two tests wanted opposite results from one program:
a child takes a generator's first step and returns, and its parent must, or must not, be cancelled.

**The rule.** A task belongs to the blocks that it was started in. A gate, which wraps the loop's `call_soon`, sees each birth and runs before each step.
[The guide](../docs/python.md#what-belongs-to-a-block) has the contract. What cancellation cannot stop is left to a [fence](fences.md).

| Python 3.11, on a busy machine | 2b3d9dc | first prototype | now |
|---|---|---|---|
| the nine programs | all late | none late, one killed | none late, none killed |
| seven programs that follow the guide | work | work | work |
| random trees with a late step, of 1,000 | 954 | 12 to 17 | 0 |
| the loop's longest turn at doubt, 30,000 tasks | 1.35 s of CPU | 0.83 s | 0.13 s |
| the same, 4,000 tasks inside 4,000 blocks | 3.82 s | 0.15 s | 0.23 s |
| one step outside a block; inside one | 2.4 µs; 3.3 µs | 1 to 2 µs more | 5.4 µs; 6.2 µs |

The programs give the same results on Python 3.14 with uvloop. `TIDELOCK_TREES=1000` runs as many trees in `test_random_trees.py`.

## What was tried

- **A task factory** never sees `asyncio.Task(...)`. **The new task's own context** misses `context=Context()`, so the gate reads the creator's.
- **Keeping the name while any task of the block runs** gave a healthy program `BusyError`, because its block had started a pool. Only executor jobs keep it.
- **Refusing blocks in generators** breaks documented programs ([why](bugs/whose-block.md)).
- **A fence for every block that outlives its task** made the prototype kill a process over an unclosed generator. Now the block passes to the task's waiter or creator, and with neither it is reported as an error.
  Ending such a lease at once was rejected: code that still relies on it would overlap the next holder even in a healthy run.
- **Searching the tasks for a generator's reader** cancelled bystanders and stalled the loop. A tripwire now lets the interpreter report the next step: `sys.monitoring`, or `sys.settrace` on 3.11.
  Tracing takes a step from 3 to 12 µs on 3.11, against no change on 3.14, so the wire is set only in doubt or after the reader has ended.
  Closing the generator instead would end its reader's `async for` as if the data were complete.
- **One counter to invalidate every cached deadline** made doubt in nested blocks quadratic: 17 times the calls for 6 times the blocks. Each scope now has its own flag.

## Surprises

- **The prototype's late steps came from Python 3.11's `wait_for`,** which answers a cancellation with its future's result if there is one. After `safe_until` the gate withholds that result.
  If the result was an acquired `asyncio.Lock`, the lock stays taken, which we prefer to a step in another holder's lease. Our first version raised inside the gate, which lost the step and hung its task; the random trees found that.
- **The prototype's fuzzer sometimes saw a block that had not ended.** The script's deadline of 1.3 s counted from before its grants, which were slow on a busy machine.
  In 8 such batches of 150, every open block's lease was still safe, and all ended within another 0.65 s. The test waits for the blocks instead.
- **An eager task's first step bypasses `call_soon`,** so one that was started after doubt took a late step. `create_task` is no longer eager there.

## What it costs, and what remains

A pool that a block opens dies at that block's doubt, unless it is opened under `outside()`. A supervisor whose child returns with a generator still open is cancelled, until another task reads the generator.
A closed generator cannot tell why it was closed, so any doubt on its loop keeps its name until `safe_until`.

Three kinds of code can still run late. `Task(..., eager_start=True)` runs its first step as part of its creator's code. An older task that was handed a generator is stopped only at its next step.
And a clean-up has an eighth of the TTL, even if the doubt was noticed after `safe_until`.
`_introspection.py` reads private state for `shield`, waiters and exit stacks, so run the tests on each new Python.
