# Being fair to etcd

**The problem.** In our first comparison etcd 3.4.23 kept up with only 10,000 operations a second, though
it had reached 24,000 to 33,000 on such a machine. We were unfair to it.

**The cause.** A profile showed that over half of the one thread that applies writes went on copying: each
transaction copies all that is yet to be committed, by default up to 100 ms of writes. Our driver made both
acquire and release a transaction. And once 5,000 writes waited, etcd refused more, which we counted as
never completed.

One run of 2 s each, on 32 cores; the rows add up unless they say otherwise. The first three shared a mildly
contended host, and the last two a badly contended one.

| | at 20,000 a second: done, p50 / p99 ms | at higher rates |
|---|---|---|
| as it was | 88%, 453 / 2,850 | |
| 8 connections, not 128; at most 2,048 writes out | 100%, 273 / 2,320 | |
| release is a plain delete, as in etcd's own locks | 100%, 17 / 969 | 30,000: 1,420 / 3,730 |
| a commit every 25 ms | 100%, 4.3 / 46 | 30,000: 365 / 2,400 |
| instead, a commit every 200 writes | 100%, 7.2 / 217 | 30,000: 741 / 2,850 |
| 25 ms, with `GOGC=2000` and `GOMAXPROCS=8` | 100%, 3.2 / 138 | 30,000: 135 / 2,030 |
| **25 ms, with 128 connections again** | **100%, 5.1 / 72** | 30,000: 435 / 2,430 |
| that, with a plain put for acquire, which is no lock | | 25,000: 5.3 / 92; 35,000: 108 / 2,200 |
| instead, a commit every 10 ms and `GOGC=2000` | | 25,000: 46% done |

The bold row is what `make compare` uses. It keeps 128 connections because with loss each holds up fewer clients; that
was reasoned, not measured. With plain puts etcd comes near the earlier figures, so a lock's transaction is the likely
rest of the difference. Later versions of etcd were not tried.
