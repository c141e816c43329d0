# Watchers and lists

**The problem.** At 2b3d9dc a `list` or a `watch` drew one datagram for each trip through the log. A page held about ten names, so 300,000 took 58 s.
One watch followed 13,000 changes a second, and 30,000 watchers, each polling ten times a second, were 7.5 s late. "Watch, list, apply" lost its history before the list had ended.

**The decision.** [Streams](../docs/internals/streams.md): one pull draws up to 256 pieces from one follower's saved state, and each piece names the range that it covers. Each frontend follows the changes once and pushes them.

| option | why not |
|---|---|
| answers of many datagrams on the read path | a read may fall back to the log, and then the leader runs it |
| frontends ask the replicas directly | proxies have no link to replicas, and only the sequencer knows that a later read will see the same state |
| TCP for streams | a second transport, with its own sealing and failover, in every library |
| a snapshot that the server keeps for each list | memory for each slow reader, and it is lost with its replica. A fuzzy list plus the changes is as exact. |

None of these was built.

## Lists

Milliseconds for 300,000 names with values of 64 bytes, five runs each, by `bench/peers/lists` on 18 cores of a busy machine. etcd 3.7.5 took 509, 555, 443, 436 and 606.

| | first version | pulls overlap; `scan`; a faster sort | the follower sends 32 pieces a turn |
|---|---|---|---|
| C++ `list`, page by page | 643 716 960 1501 928 | 653 557 492 430 522 | 467 524 504 561 461 |
| C++ `scan` | | 296 337 294 300 311 | 306 258 233 230 208 |
| C++ mirror and snapshot | 657 583 628 624 568 | 432 372 337 353 328 | 271 297 374 322 340 |
| Go `List` | 989 937 928 939 925 | 787 760 530 663 668 | 598 496 544 603 581 |
| Go `Scan` | | 372 436 433 487 409 | 421 357 292 326 313 |
| Go mirror and snapshot | 1270 1503 1148 1198 1138 | 793 775 732 773 751 | 944 844 934 1080 1007 |
| `tidelock list`, one run | 4,000 | 1,600 | 1,900 |
| Python `scan`, two runs | | 1,700 3,100 | 1,700 3,300 |

No thread is saturated in C++: the time goes to four hops that each store and forward. The command spends its time on formatting, and Python on making objects.

## Beside `region`

One run each at `622cbef6`, on a quiet machine of 32 cores, with 15 measured seconds. A lag runs from the writer's answer until the last watcher is told. All figures are p99.

| | `--rate-factor 0.5` | the full rate |
|---|---|---|
| the calls of `region.toml` | 12.7 ms | 13 s: overloaded |
| the calls of `region-watchers.toml` | 18.3 ms | 13 s, with 3 view changes |
| 100,000 narrow watchers | 45 ms | 9.8 s |
| 400 watchers of one prefix | 77 ms | 18 s |
| one watcher of everything | 45 ms, for 3.4 million changes | **failed:** it got no further than 2.9 million |

At the full rate the checker counted 2,794,407 missed changes. Probably that watcher was told that its history was gone, but it was not traced.
There, a scan took 241 to 351 ms in C++ and 380 to 416 in Go, and a list 488 to 564 and 639 to 706. etcd was not run there.

## A crowd loses its frontend

We killed the sequencer under 100,000 narrow watchers and 100,000 calls a second. The first version never recovered. Each watcher needed its own fetch of up to 5 s of old changes.
The follower's queue grew longer than the watchers' timeout, so every answer was to a pull that had been replaced.

| | narrow watchers' worst lag | the calls' p99 |
|---|---|---|
| a fetch for each watcher | still behind after 39 s | 55 ms |
| `frontend/backfill.cc` reads old changes once for all | 23 s, after the load had ended | 428 ms |
| unanswered pulls slow to the quiet rate, and the generator reads its sockets before its timers | 5.0 s | 34 ms |

These are single runs on the busy machine. The 5 s are how long a quiet watcher in a crowd waits before it pulls again.

## Wrong guesses

- A feed with no changes counted as one that stood still.
- A mirror took the reads of cluster version 1 just after `upgrade finalize`, which lack a holder's limit. The simulator found it in 4 of 300 seeds.
- A silent feed sent all its watchers to reads, which may be logged. Now the frontend refuses few at once.
- A history of 30 s and ten million changes cost about 400 MB after the preload of `region`. With five million, a replica still took 4,178 MiB. It now keeps 15 s, and two million at most. That saving was not measured.
