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

## Wrong guesses

- The first version made `fork` wait for every engine's mutex. `base/fork_guard.h` already covers OpenSSL's locks, and two such handlers could have deadlocked. Only the handler for `exit` stayed, since Python's `hashlib` may have asked OpenSSL to clean up at exit.
- The C example first revoked its own lease, and ignored the result. A default key may not revoke, so the example waited for ever.

The Python client that spoke the protocol is at 2b3d9dc.
