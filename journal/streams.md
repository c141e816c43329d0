# Many writes a second from one client

**The problem.** A client had one batch of 128 calls out, and the service kept 256 results for it. So one client made 47,000 writes a second, however idle the cluster was.

| option | |
|---|---|
| Several identities for one client | Not built. It needs no new server, but a client could take two places in a semaphore, and would use more of its quota of clients. |
| Many operations in one write | Not built. Their results would have to share a datagram, and `Resolve` would bar them all. |
| A wider window at the service, and a sliding window in the client | Kept. |

**At the service,** the window is 2,048 from cluster version 2 on. No message changed. The reserve files results under one byte of their number, so it still serves only the oldest 256 writes.
A stream acknowledges one result with each write, so acknowledged rows stay in place until they are half of all.
A client that numbers its writes backwards can make each move up to 2,047 rows, where it was 255. That cost was not measured.

**In the client,** batches keep an overloaded fleet from sending more, so only a client that is busy and answered promptly streams ([rule 9](../docs/internals/protocol.md#retries-and-overload)).

## Figures

All are single runs on a machine with a load of 120 to 260 on 32 cores, so they understate the rates. `tests/micro/clients build` repeats them.
Except where the table says so, `--connection-rate` was raised to 2,000,000. Its default, then 250,000, allowed about 165,000 a second of alternate acquires and releases.

| writes a second | before | after |
|---|---|---|
| C++, 10,000 at a time | 27,000 and 44,000 | 129,000 at the default rate; 149,000, 102,000 and 32,000; on tmpfs 147,000, 152,000 and 148,000 |
| and secrets fetched 32 at a time, on tmpfs | | 144,000 and 173,000 |
| Go, 2,048 goroutines: acquire, renew, release | | 32,000, 43,000, 42,000 |
| and callers post their events to whoever takes the loop's lock | | 130,000, 162,000, 180,000 |
| the same with 512 goroutines | [23,000, 28,000, 32,000](go-on-one-loop.md) | 51,000, 93,000, 71,000 |
| Python, 128 threads | 6,400 and 8,800 | 6,800 to 10,600; 16,900 when pinned to one core |

The C++ run of 32,000 was not traced. The C++ engine's thread is now the limit, at about 5 us a write, of which a quarter is `malloc` and `free`.

Holding 10,000 leases of 10 s took 0.005 cores in C++ and in Python, and 0.018 in Go. In one run of the trial `large_holders`, 100,000 leases of 5 s took 0.056, 0.055 and 0.15, and none was ever in doubt.
Beside that trial, `region-waiters` with six workers passed 97 dead holders' leases on within 72 ms at p99. The earlier 101 ms was also from a busy machine, so no change here can claim the difference.

## Wrong guesses

- The window alone did nothing for Go's writes. The receiver queued for the loop's lock behind thousands of callers.
- Streams within the old window seemed harmless on old servers. There a holder of 1,000 leases lost them beside long "busy" answers, which an existing test caught. So streams need keep-alives.
- Python's threads take 32 us of CPU for a write on one core, and about 250 us on 22, with four context switches. We let threads go for the interpreter's lock
  one at a time, with the next one spinning (d08d2716). That gave 10,500 and 10,300 beside 9,400 and 9,700, for a sixth more CPU, and was removed.
  The switches did not fall. A thread also sleeps on the engine's mutex, and wakes the engine, while it holds the interpreter's lock; those are the next suspects.

## 200,000 from C++

The engine began all of a burst's 10,000 calls before it sent the first, and each job was a block that one thread made and another freed.
Now jobs lie side by side, a step begins 256 of them, and a job wakes no engine that will step within 200 us anyway. The first principal's `--connection-rate` is 500,000, since 250,000 capped the run.

| on 32 quiet virtual cores, default settings | writes a second | CPU for each, us |
|---|---|---|
| jobs side by side, all in one step | 173,000 | 6.5 |
| **and 256 in a step** | **206,000, 202,000** | 5.7, 5.8 |

The old engine was not run there. On a busy machine the two could not be told apart: 115,000 and 127,000 before, and 137,000 and 110,000 after.

**Python's threads still miss 25,000.** On a busy machine they made 9,100 and 12,400, against 11,000 and 8,900 before, while asyncio made 38,000. In a profile, half of the threads' time was sleeping and waking.
The rest came to about 65 us a write, mostly under the interpreter's lock, which by itself allows about 15,000. We take the cause to be that the interpreter's memory moves to another core with each thread.
A command's start was not changed: on the quiet machine `--version` took 5.8 ms and `get` 11.2.
