# One client core: a C interface, and Python as its binding

**Problem.** The protocol was written three times. Python's copy had 3,300 lines, and needed the interpreter's lock for every renewal. So it lost leases beside
[computing threads](bugs/busy-python.md), during one long call into C, and in a [burst of calls](bugs/a-burst-of-python-calls.md), even with a child process to help.
It hung under gevent. Other languages had nothing to bind, since `libtidelock.a` was C++ and could not go into a shared object. Keep-alives would have had to be written a third time too.

## The interface

| question | chosen | rejected, by reasoning |
|---|---|---|
| How does a result arrive? | Each operation returns a call object. A thread waits on it, or has it put a tag in a queue with a descriptor. | Callbacks. Every runtime would have to let a foreign thread in, which is where bindings deadlock at exit. Even doubt and warnings are calls. |
| How is a call cancelled? | By freeing it. It owns its lease or ticket until the caller takes that. | A cancel function. An exception between the result and its use would leak a lease that renews itself. |
| What does freeing a lease do? | It ends the renewals. | Releasing, as `~Lease` does. A garbage collector may free a lease while the work goes on. |
| What is in a queue? | Numbers. | Pointers to calls, which a cancellation would leave dangling. |
| What is a watch? | One read after a pause. The caller keeps the revision. | A long poll. One that is cancelled again and again on a quiet prefix never moves its revision, and so falls off the history. |
| The library's name | `libtidelock-c` | `libtidelock.so`. The linker would prefer it to the C++ archive of that name. |

A wait sleeps on a futex and not a condition variable, so that a signal can end it. The C++ core needed one new function, to stop a single wait in line.

## The binding

It is an extension module on Python's stable ABI, so one wheel serves 3.11 and later. With ctypes, a `KeyboardInterrupt` could come between the making of a call and its wrapping, and
`__del__` would swallow one that came during its freeing. The blocking client has no event loop any more: it waits in C. Under gevent or eventlet one greenlet polls a queue for the others.

The blocks, the gate and the rules for when a fence is lowered stay in Python. The fence's timer had to move, because the thread that renews must also move it.

**What changed for programs.** A program whose interpreter is stuck now keeps its leases, as a C++ program does. That is the price of not losing them when it is merely busy: the library cannot tell the two apart.
`auto_renew=False` ties a lease to progress. Also, a block hears of a lease that was ended from outside two turns of the loop after `safe` shows it. Before, both learned of it on the loop, and later.

## Figures

`tests/micro/client_costs.cc` and `client_costs.py` acquire and release distinct names on five local replicas with a real disk. The machine was busy with other work, so the rates are noisy.

| writes a second (µs of CPU each); 16 cores | before | the binding | and wakes put off | target |
|---|---|---|---|---|
| C++, one client | 39,700 (13.4), 39,400 (11.4) | | 47,100 (7.8), 46,300 (6.9) | 200,000 |
| C++, four clients in one process | | | 103,500 (9.0), 134,400 (7.1) | |
| Python, 1,000 tasks | 3,900 (234), 4,700 (173) | 18,900 (32), 38,900 (29) | 32,400 (37), 40,000 (28) | 25,000 |
| Python, 128 threads | 1,900 (531), 2,600 (421) | 7,500 (204), 8,600 (180) | 10,000 (145), 9,200 (170); under `perf`, 10,900 (208), 14,700 (138) | 25,000 |

On two cores that the cluster shared, the first binding gave 20,300 (30) with tasks and 6,900 (87) with threads, and the last gave 4,000 (39) and 19,000 (28) with 128 of gevent's greenlets.

Holding 10,000 leases of 10 s takes 0.0049 cores in Python and 0.0039 in C++, with keep-alives. Before those, C++ took 0.017. Python's earlier 0.8 was not measured again. Each is one run of 20 s.

**Wakes are put off until the end of a step.** The engine woke a caller for each result, while it held the core and before it had sent the next batch. The last column also has fewer copies for each acquire, and a hash set of leases; those were not measured alone.

**One C++ client misses 200,000 a second, mainly for its window.** A client has one batch of 128 ordinary writes out, since the service keeps 256 results for an identity and half are for urgent calls. So its rate is
128 for each round trip. 47,000 is a round trip of 2.7 ms, and 200,000 needs one of 0.64 ms, including the sync. At 7 µs of CPU for each write, on two threads, CPU would be the next limit. More clients in one process go faster. A wider window is a change to the lease machine, and was not tried.

**Python's threads miss 25,000.** `perf stat` counted 3.6 context switches for each write, and the kernel took two thirds of the CPU: a thread wakes for its result, and then sleeps again for the interpreter's lock.
Passing the wake from thread to thread would still need two switches, so it was not built. Tasks and greenlets need no switch for each call.

Commit 91713c59 later woke the next two threads early, and had them spin until their turn. On 24 otherwise idle cores, in turn, that took 13,900 (138) and 15,000 (126) to 17,400 (203) and 17,100 (207).
On eight crowded cores it took 14,100 and 15,500 to 16,800 and 11,700. It was not kept. With the wake-ups hidden, a write still takes 58 us, twice a task's. We guess that the interpreter's memory moves between cores with its lock.

## A command's start

By callgrind, `tidelock get` ran 30.1 million instructions: 11.5 in the dynamic loader, 5.3 declaring the flags of every command, and 9.2 while OpenSSL 3 built its tables of algorithms. Static constructors were under 0.2, so that guess was wrong.

| two runs of 100 commands, ms of CPU | `--version` | `get` |
|---|---|---|
| before | 7.4, 8.8 | 12.9, 11.8 |
| only the command that runs is declared (kept) | 7.4, 6.2 | 11.7, 11.3 |
| and Abseil, Boost.URL, liburing and xxHash are static | 4.0, 4.6 | 9.0, 10.0 |
| and OpenSSL and libsodium too | 3.6, 3.3 | 7.8, 7.9 |
| `/bin/true` | 1.0, 1.0 | |

Only Abseil is now linked statically, which removes 13 shared libraries. The others read what strangers send, or hold keys, and should get the system's security updates. Debian's archives of Abseil are not position-independent, so the shared library cannot use them.
With the two changes that were kept, `--version` went from 8.4 and 9.1 ms of CPU to 5.7 and 6.1, and `get` from 13.5 and 13.3 to 11.4 and 11.1. Both miss the target of 4 ms.
A command that talks to the cluster would miss it even if all were static. What remains is OpenSSL's set-up, a key agreement, three threads and the round trips.

## What limits Python's threads and a command's start

Both still missed their targets at ec2ae0ac, so we timed programs that leave Tidelock's part out. The runs alternated on eight shared cores of a virtual machine, whose load was 80 to 140 on 32 cores.

### Python's threads

| 128 threads | calls a second (µs of CPU each) |
|---|---|
| the client | 14,000 (118), 13,200 (125), 12,000 (132); later 14,100 (107), 15,700 (100), 11,700 (133) |
| with a cheaper test for gevent, one clock reading less, and a cheaper `Lease` (not kept) | 13,600 (121), 12,700 (129), 14,000 (118) |
| calling `_native` directly, with none of the package's Python code | 21,000 (83), 14,700 (112), 19,100 (90) |
| no Tidelock: each thread loops on `time.sleep(0.002)` | 41,100 (65), 39,900 (66), 46,000 (54); earlier 33,500 (75), 34,600 (75) |
| the client, under `taskset` on one core, of which it got about half | 21,800 (25), 19,800 (25), 18,000 (27) |

At a load of about 50, the client made 13,700 (116), and 19,900 (25) on one core. With asyncio it made 45,500 (26), 45,400 (26) and 48,800 (25), which meets the target.

**The cost is in passing the interpreter's lock from core to core.** The same code takes a fifth of the CPU on one core. On eight, `perf` puts 61% of the CPU in the kernel, mostly for futexes, 19% in the interpreter, and 9% in the C++ client.
The target allows 40 µs for a write, and threads that only sleep wake 22 to 30 µs apart. Moving the whole package into C would still miss, as the third row shows.
The library does not pin its callers' threads, since their other work and their child processes would be pinned too.

### A command's start

`tidelock get` runs 22.9 million instructions: 9.8 in the dynamic loader, mostly to look up 8,500 symbols, 9.2 in OpenSSL's set-up, and 2.5 for X25519. The parser takes at most 0.4.

| ms of CPU; two medians of 200 | `--version` | `get` |
|---|---|---|
| ec2ae0ac | 6.4, 6.3 | 11.3, 10.9 |
| spdlog is compiled in (kept) | 5.7, 5.8 | 10.8, 9.9 |

| for comparison, in the same runs | ms of CPU |
|---|---|
| `/bin/true` | 0.8 to 1.3 |
| an empty `main` that is linked to the shared libcrypto and libstdc++ | 3.1 to 3.7 |
| the same, and it fetches X25519, HMAC, SHA-256 and AES-GCM | 5.3 to 5.6 |

**So on this machine no command that uses the system's OpenSSL 3.0 can reach the cluster in 4 ms.**

spdlog's shared library had 1,500 relocations by symbol. A first trial, linked by hand, also saved 0.5 to 0.7 ms. Two builds that both loaded it differed by up to 0.2 ms for `--version`, and 0.5 for `get`.
The price is that a fix in spdlog now needs a new build. It sees only lines that Tidelock has already formatted and escaped.

We also told OpenSSL to skip its error strings, and then its table of legacy names too. That took `get` from 10.5 ms to 10.5 and 10.1. Neither was kept, because the settings hold for the whole process, and the gateway's TLS is in the same program.

## Wrong guesses

- The first version made `fork` wait for every engine's mutex. `base/fork_guard.h` already covers OpenSSL's locks, and two such handlers could have deadlocked. Only the handler for `exit` stayed, since Python's `hashlib` may have asked OpenSSL to clean up at exit.
- The C example first revoked its own lease, and ignored the result. A default key may not revoke, so the example waited for ever.

The Python client that spoke the protocol is at 2b3d9dc.
