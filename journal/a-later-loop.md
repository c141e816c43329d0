# A later loop over a Python generator was not cancelled

**Found by:** an independent tester of the clients.

**How it showed.** A helper task took the first row of a generator with a block, and ended. An `async for` over the rest worked on without the lease (D15).

**Cause.** Between steps, the block belonged only to the task of the first step.

**Fix.** A block that has no task left passes to those that are in an `async for` over its generator. A task that only has the generator in a variable is spared.

**Test.** `test_a_loop_is_cancelled_though_a_helper…`, in `clients/python/tests/test_readers.py`.

**Cost.** While such a block is in doubt, the library looks at every task ten times a second, and reads the variables of those that hold the generator.

**Still open.** A reader that uses `anext`, or a class around the generator, shows no such loop. And while the first reader lives, it is still the one that is cancelled:
it may have other work under the lease, which would go on while the later reader winds down.
