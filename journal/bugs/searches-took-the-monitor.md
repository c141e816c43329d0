# One principal's searches took the monitor from everybody

**Found by:** an independent test of access rules.

**How it showed.** A principal that was over its rate searched four times a second, and health checks and metrics waited for 10 s or more (D52, D70). Another searched 100 times a second, and the operator's searches got 429.

**Cause.** All requests shared 16 threads in one queue, and all viewers one rate. A search had no deadline.

**Fix.** [The rule for shared limits](../shared-limits.md). The loop itself answers whatever has no good pass. Reports and searches have separate threads, at which principals take turns, and a quarter is kept for the operator.
Each principal has its own rate and its own share of the connections. A search has 4 s from its arrival.

**Cost.** A slow search gives fewer names, and says that there are more. Only the 16 threads now bound all searches together. The monitor has four more threads, and a server's probes have one fewer.

**Tests.** `tests/operators/searches_test.py`.

**Not chosen.** Dropping the search of a visitor who has left: one that has closed only its sending side looks the same.
