# Two waits of Python's blocking client never woke

**Found by:** an independent test of holders at 3615f92.

**How it showed.** A stopped worker got `SIGTERM` and `SIGCONT`, and in 46 of 90 cases never ran its handler.
And `Client()` hung the process if gevent had patched threads, but `socket.socket` was not gevent's own class.

**Cause.** The thread that logs warnings blocked no signals, so it could take one. Only the main thread runs handlers, and nothing woke it.
The client told a green program by the module of `socket.socket`, so that same thread, now a greenlet, waited natively for ever.

**Fix.** The thread starts with all signals blocked. The program's own threads can take a signal too, so the main thread waits in slices of 0.1 s.
The client asks gevent and eventlet whether they have patched threads or sockets.

**Tests.** `another_thread_takes_its_signal` and `it_waits_for_a_signal…` in `test_hangs.py`; `test_a_greenlet_hears_of_doubt_whatever_was_patched`.

**Cost.** A main thread that waits wakes ten times a second.
