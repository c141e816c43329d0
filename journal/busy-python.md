# A busy Python process loses its leases (open)

**How it shows.** A process holds 1,000 leases of 3 s, and eight of its threads compute in Python. On a healthy cluster, most beliefs lapse and hundreds of
leases expire, which breaks P7a. No belief is wrong: `safe` turns false in time. Eight threads with 300 leases, or 16 with 100, were safe.

**Cause.** The library's thread needs half a core, and gets at most a ninth of the interpreter's lock. It probably gets much less, since it gives the lock up at each
system call, and must then wait its turn again.

**Tried.** These are from a very busy machine, one or two runs each.

| | leases that expired |
|---|---|
| No wake-up of a lease before it is due, and encoders that are built once for each type | 943 and 1,000 |
| The same, with the switch interval cut from 5 ms to 0.2 ms | 680 and 1,000 |
| The first, with threads that sleep | 0 |

Neither was kept. A smaller cost would only move the number of threads at which it happens.

**Not tried.** Renewing outside the interpreter: from a child process, or from native code. A child would have to publish each belief
in shared memory, and stop when its parent is killed or stopped. Native code would end the rule that the library needs no C++.

**Test.** `tests/faults/busy_python.py`, which is expected to fail.
