# Python's client hung

**Found by:** the review of deb9149.

**How it showed.**

- A SIGTERM handler called `lease.release()` while the main thread was in a call. 3 of 58 processes deadlocked, and went on renewing.
- The garbage collector closed a generator that was inside `with client.acquire(...)`, on the client's own thread. Every lease then expired.
- Such a generator was still suspended at exit, and the interpreter never ended.
- `client.release(lease)`, where a handle is wanted, took a write number and never finished it. 128 writes later, all calls failed.
- `close()` waited out a watch's whole interval. In Go, `Watch.Next` slept on after `Close`.

**Cause.** The blocking client took a lock, and always waited for its loop's thread, even where that thread could not run.

**Fix.** It takes no lock, and waits on a `SimpleQueue`. A reentrant lock was not enough, since `concurrent.futures.Future` has
one of its own. It does not wait on its own thread, or once the interpreter is finalizing. A release that cannot wait is
safe, because the belief ends first. A value that cannot be encoded is invalid, and closing wakes a watch.

**Tests.** `clients/python/tests/test_hangs.py`, which raises the signal before each line of a call in turn; Go's `TestCloseEndsAWatchBetweenItsReads`.

A finalizer can also run on the thread that rereads the key, or looks up a name, while that holds the lock of its `threading.Event`.
If it closed the client, that thread and the loop waited for each other. These threads now nap on a `SimpleQueue` too.
