# A front for etcd's clients

**The problem.** In a trial as a new user, Tidelock could run beside etcd but not replace it: Patroni, `etcdctl` and every stock library speak only etcd's API.
The target was three times etcd's puts and lock handovers a second, at a lower p99, with small and 4 KiB values. [The rules](../docs/internals/etcd.md) are short. This file has the choices.

## Where etcd's logic lives

| option | verdict |
|---|---|
| In the state machine | Nested compares, sorting and filters would be a second interpreter, frozen by cluster versions, and would run on the leader. |
| A mirror of live records only | It has no past. A watcher that moves to another front would be told "compacted", and its wait for a lock would fail. |
| **A mirror with the history, and one guarded commit** | Chosen. It reuses the machine's own `SpaceIndex`, so the index is written once. |

These were reasoned, not measured. So was the choice of nghttp2 and protobuf over gRPC C++, which brings its own threads and speaks no HTTP/1.1.
Protobuf is linked statically, since each command starts the same program. With it and nghttp2, `tidelock --version` has 453 page faults in place of 394.

## Things that the design had missed

- **No stream of versions exists.** The front reads pages of changes instead, which hold 32 KiB or 256 rows and take two round trips. So it puts its own commits into the mirror without reading them,
  and fetches the others' pages side by side. A load that begins at the floor of a full, busy space is always overtaken, so each try takes half as much history.
- **A watch includes its start revision, and the machine forgets the deletions at its floor.** Serving such a watch would lose events. Refusing it at the floor itself would make clients loop, since they resume at the compaction revision.
  So etcd's compaction revision is the floor plus one. That broke Go's `Observe` in a new space, where floor and revision were equal, so a new space now draws two tokens.
- **A mirror is not ready once it is loaded,** since it then shows the floor. A model that recorded a run under faults saw a restarted front give a serializable read of an empty space. Now nothing is served until the history has been fetched.
- **Compacting at the newest revision passes every other front,** which is up to 10 ms behind, and cancels its watches. So a front waits 100 ms before it compacts.
- **nghttp2 allows 33 cancelled streams a second,** and each wait for a lock can cancel one.
- **`etcdctl endpoint status` divides by the database's size,** and crashed on an empty space.

## Withdrawing from a lock

A cancelled `Lock` must delete its key, but a retry with the same lease shares that key, perhaps through another front.

1. Deleting it whenever the call is cancelled lets a late delete take the lock from the retry.
2. Our first rule had each call put the key, and delete it only if nobody had put it since. A model that reviewed the code found two holders in that: the first try may be the *later* put.
3. Never withdrawing a shared key is safe, but two cancelled calls then block the line for as long as the lease lives.
4. **Chosen:** rule 2, and a call that did not create the key also guards on the contender before it. While that one is there, no call can have won.

## Starting

The promise check found two wrong answers in a front's first moments, and both are mended.

- A front served serializable reads as soon as it had loaded the space at its floor, which can be days old. Now it first catches up.
- An answer about a lease could name the space's revision before the front knew the floor. The front then fetched the changes after revision zero, which means "from now on", and took an empty mirror for the present one.
  It denied keys that existed, and granted a lock that was held. Now nothing is fetched until the space has been described, and a mirror that was never loaded cannot advance.

## Threads

One core thread owns all state, and is the thread of the client that reads, so a barrier crosses no thread. Event loops do TLS, HTTP/2 and protobuf. Eight more clients write, since a client has one batch out at a time.
A mutex around the mirror would have saved two hops for a write. It was not tried.

The core's CPU, on a machine that was overloaded by other work, so only the ratios count:

| | a put | a lock's handover |
|---|---|---|
| first version | 18.5 µs | 306 µs |
| writes and answers cross threads in batches of up to 32 | 14.4 | 199 |
| a late watcher of one key reads that key's versions, and not the history. The load was lower too. | 11.8 | 110 |
| instead, glibc's `mxfast=0`; not kept | 13.0 | |
| instead, glibc's `tcache_count=1000`; not kept, since only the environment sets it | 10.2 | |

## Beside etcd 3.7.5

Three rounds of `bench/peers/fronts.py --seconds 4` on 32 quiet virtual cores, at f9742b07. The host took 3%, 5% and 0% of the CPU. Each cell has calls a second.

| work | etcd, at its leader | etcd, spread | one front | three fronts |
|---|---|---|---|---|
| `put` | 22,300, 21,300, 27,100 | 45,900, 35,700, 41,300 | 82,800, 68,000, 94,000 | 69,800, 58,200, 73,400 |
| `put-4k` | 13,100, 16,900, 16,700 | 19,900, 14,400, 19,100 | 22,100, 11,300, 24,700 | 8,300, 10,400, 9,700 |
| `get` | 26,200, 30,000, 40,100 | 92,900, 90,800, 98,300 | 75,200, 91,700, 93,600 | 166,000, 187,000, 183,000 |
| `locks` | 4,680, 4,530, 6,250 | 4,580, 5,090, 7,620 | 3,820, 5,840, 6,110 | 4,320, 4,630, 4,440 |
| `one-lock` | 79, 79, 79 | | 314, 337, 310 | |
| `one-put` | 682, 622, 680 | | 845, 864, 888 | |

**The target was missed,** except on one lock. Three guesses were wrong:

- *That etcd is fastest with its clients at the leader.* Spread over its members it made 1.5 to 2 times as many puts. Against the leader alone we would have claimed over three times.
- *That the core would need 7 µs for a put.* It took 10.6 µs, and was 97% busy. The writers took 11 µs in all, the loops 15, the replicas 36, and the client 72. On the loaded machine a quarter of the core's samples were in `malloc` and `free`, whose blocks cross threads.
- *That locks would follow puts.* They stayed near 6,000 a second with 256 callers or 1,024, while no thread was full. Go's client creates one watch at a time on a connection, and each creation waited for a barrier. A watch with a start revision now needs none.

At 4 KiB a put is five logged writes in two rounds. It cost the replicas 300 µs and the sequencer 130, and rose to 36,300 a second with 2,048 callers.
Three fronts write less than one, since each answers only once it has fetched the others' rows, in slices of 1 KiB. Their cores were under half busy.

Three more rounds, at 9467b2f3, in which the host took 9%, 2% and 0%. By then such a watch needed no barrier, the writers encoded the commits, and a fetch was split by the last full page's width from its start.

| work | etcd, spread | one front | three fronts |
|---|---|---|---|
| `put` | 33,900, 43,200, 45,100 | 74,400, 93,700, 95,700 | 71,200, 77,900, 79,500 |
| `put-4k` | 16,700, 17,000, 19,400 | 14,900, 23,800, 26,000 | 9,700, 9,770, 10,400 |
| `locks` | 4,640, 6,530, 7,370 | 7,560, 10,500, 11,200 | 9,790, 10,200, 10,900 |

The barrier was indeed the locks' limit; now the core is, at 72 µs a handover. Moving the encoding gained nothing that shows. We expected half as many puts again with three fronts from the earlier split, and got 8%.

**What is left.** An arena for each call's messages. A commit whose parts and end leave together. A stream of changes that a frontend pushes, which would also end the polling.

## What the barriers and deadlines cost

The fixes of [stale answers](bugs/a-stale-mirror-decided-etcds-answers.md), [the front's standing](bugs/a-front-forgot-that-it-was-cut-off.md) and [withdrawals](bugs/a-failed-lock-stayed-in-the-queue.md), against the front of 8d938d14. The two took turns on one cluster, with the works of `bench/peers/fronts.py`, one front, and 3 s a run.
**The machine was very busy,** with a load average near 170 on 32 cores, so only a large change would show. Each cell has three runs: calls a second, and the front's CPU for each in µs.

| work | before | after | CPU before | CPU after |
|---|---|---|---|---|
| `put` | 22,800, 18,000, 27,000 | 18,300, 19,600, 28,500 | 26, 35, 30 | 37, 34, 30 |
| `locks` | 2,670, 2,420, 3,130 | 2,820, 3,150, 3,790 | 191, 219, 196 | 179, 183, 180 |
| `one-lock` | 154, 135, 177 | 138, 154, 177 | 1,410, 1,490, 1,160 | 1,320, 1,290, 1,290 |

No cost shows above the noise. These locks are those of Go's `concurrency`. A handover of the Lock service has one more read of the cluster, and was not timed.
