# `exit` in a signal handler hung in the C library

**Found by:** the [review of keep-alives](review-of-keep-alives.md#still-open), by reading.

**How it showed.** A program polled `tidelock_lease_safe`, and its signal handler called `exit`. It often never ended.

**Cause.** The library's exit handler joined the client's thread, which needed the lock that the interrupted call held.

**Fix.** Another thread closes the clients. The exit handler only posts a semaphore, and waits for up to two seconds a client.
That thread starts with the first client, since starting it at exit would need `malloc`.

**Still open.** A first test also interrupted calls that allocate, and one program in 16 hung after the library's handler had returned: glibc's `exit` calls `free`, inside the interrupted `malloc`.
That happens to any program that allocates. The library could avoid its share only by blocking signals around every call, at two system calls each.

**Tests.** `Hardship.ExitEndsThoughASignalHandlerCallsIt`. `Hardship.ExitEndsThoughItsSignalInterrupted…` is expected to fail: 11 of its 80 children hung in five runs, and it tries up to 480.

**Cost.** One idle thread in a C or Python process, while it has a client.
