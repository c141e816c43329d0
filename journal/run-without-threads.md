# `run` exited 2 after its command had run

**How it showed.** `run` could start no more threads, as when its command has used up a container's limit on processes. Its lease was revoked. It killed the command at once, with no time to clean up,
and exited 2, which says that the command never started (D20).

**Found by:** an independent tester of the clients, by reading.

**Cause.** Each warning is written by a new thread, so that a stalled log delays nothing. The failure to start one was taken for an error of the whole command.

**Fix.** Such a warning is dropped. The command is stopped as usual, and the exit code is true.

**Test.** `tests/faults/run_without_threads.py`.
