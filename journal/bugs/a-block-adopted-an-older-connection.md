# One doubt cancelled every later task of an older connection

**Found by:** an independent test of the leads in a review of 3615f92.

**How it showed.** A Python server's handler called `resume_reading` inside a block, whose lease was then revoked. No later request on that connection was answered.

**Cause.** asyncio runs a transport's reader in the context of whoever last resumed it, and that context says which blocks a new task belongs to.

**Fix.** The gate notes where each transport first reads, and restores those blocks at each resumption. That wraps `_add_reader`, which is private to asyncio's loop.

**Test.** `test_a_connection_joins_no_block_that_merely_resumes_it`.

**Cost.** A copy of the context at each resumption.
