# A Python holder could miss its doubt for lack of memory or a descriptor

**Found by:** reading and starving the C++, C, Python and Go clients, after an independent test found that Java's doubt needed a new thread.

**How it showed.** One `MemoryError` between the C++ client's notice and a block's cancellation was only logged by asyncio, and the block worked on (D15).
With gevent's or eventlet's sockets, native threads and no descriptor left, `wait_for_doubt` raised `OSError`, which ended the greenlet that kept watch.

**Cause.** A review that was cut short had dropped its timer, or had noted the doubt without cancelling anybody. A greenlet's wait opened a new descriptor whenever no other was waiting.

**Fix.** The code that carries a doubt aborts the process at a `MemoryError` (`_vital.py`), as the C++ client in the same process does. A retry was rejected: planning one needs memory too.
A greenlet that can get no descriptor polls every 10 ms.

**What held.** C++, C and Go get their threads and descriptors when a client opens, or end the process if they cannot go on. So does a lack of memory there. A fence needs nothing once it is up.

**Tests.** `test_no_memory_error_loses_a_doubt` and `test_a_greenlet_hears_of_doubt_whatever_was_patched` fail without the fix.
`test_a_starved_holder_does_not_work_on`, `Hardship.*` and `TestAStarvedHolderHearsOfItsDoubtOrDies` guard what held, under real limits.

**Cost.** A Python process that is out of memory may abort where it would have limped on.
