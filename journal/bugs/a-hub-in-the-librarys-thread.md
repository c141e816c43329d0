# A Python program with green sockets could crash as it exited

**Found by** a stray failure of `test_green_threads.py`.

**How it showed.** A program had patched its sockets with eventlet, but not its threads. It closed four clients and exited. In 5 of 600 runs it died of SIGSEGV.

**Cause.** The library's daemon thread, which logs warnings, waited as any caller does, and so ran a hub of greenlets. The fault was in `PyObject_GC_UnTrack`, outside the main thread.
Python ends a daemon thread at its exit by unwinding it without the GIL, and we infer that greenlet's frames then free objects.

**Fix.** If that thread is a real one, it blocks in the C library, and runs no greenlet. None of 600 runs then crashed.

**Test.** `test_the_librarys_own_thread_runs_no_hub`.
