# Permanent records

## The problem

A scheduler that was tried on 8d013286 had nowhere to keep its jobs or its handles, since a lease's value ends with the lease. Its users would keep etcd for that, and then etcd's locks are good enough.
So the machine got small permanent values. They must not slow leases, and a later front for etcd's API must be able to stand on them.

All times here are from a 32-core machine whose load was between 50 and 100, so they are high, and only their ratios mean much.

## One flat commit

| option | verdict |
|---|---|
| Put, delete and compare-and-swap as three operations | No. A scheduler moves a job from one key to another, and etcd's transactions need more still. |
| etcd's nested compares in the machine | No. That is a second interpreter, frozen by cluster versions. |
| **Guards, then puts and range deletes** | Yes. One guard is enough: this range has n records, and none changed after R. It looks only at live records, so it works below the floor. |

Each guard has its own R, so a client can swap several keys that it read at different times. A commit draws one fencing token, and that is all that it writes on the leases' side.

A write is also a `LeaseOperation`. So `if_held` and the gateway's idempotency keys wrap it with no new code, but for one line: a key whose result was "deferred" runs again.

**Large commits** go in parts of 850 bytes, each an ordinary write. With a gateway's key, host and condition the request is then under 1,040 bytes, and travels in one datagram at an MTU of 1,280.
Only the last write has an effect. So silence before it is "not executed", and a lapsed part is simply staged again. Parts are filed under a random id and not under a client, which may be evicted meanwhile.
A part that finds no room is dropped like a lapsed one. It was first refused as full, but then no `Finish` came to free the other parts: 30 clients that put 60 KB to one key of a 2 MiB space had 64 of 90 puts refused, and blocked all large puts for 10 s.

## Reads: pages in slices

An answer has 1,100 bytes, a key up to 1,024, and a value 65,536.

| option | verdict |
|---|---|
| A new subject for [streams](watchers-and-lists.md) | No. A position there has 264 bytes, and a piece carries two. It would have served changes only, and every client would still need something else for `get` and `list`. |
| One answer after another, with a cursor | No. A value of 64 KiB takes 64 round trips, and ten small records take one. |
| **A page is a byte string that its query and revision fix, and a read gives a slice of it** | Yes. The first slice tells the size, and the client asks for the rest at once. Large values, long lists and watches are one mechanism of two round trips a page, and no server keeps anything for a reader. |

The price is that each slice walks its page from the start, so a page has at most 256 rows or about 32 KiB.
A watch polls, every 100 ms by default. Pushes would need the frontends' feeds, and are not built.

- **A page can end earlier for a later slice,** since new keys use up its 256 rows. A first design had the client compare a hash and start again, which would starve under writes. Now it keeps the whole records that join up.
- **A queue leaves many deleted keys before its first record,** up to 250,000 under the default quota. A list that walked them would take a thousand round trips. So a list within 256 changes of the newest walks only the live keys and those deleted since.
- A range's end is not sent, because two keys do not fit a request. The client sends a common prefix, and stops by itself.

## The tables

Versions are rows in a `Table`, so snapshots copy them on write. A row has no "ended at": when the floor passes a change, that frees the version before it. The quota raises the floor by the same step.

**A wrong guess:** that three B-trees over the rows, by key and revision, by live key and by revision, would do. A put in a full space made about seven searches, each through keys that were not in the cache.
Now each key has one entry with its versions, and a version points back to it. Values moved from `malloc` to the pool at the same time. `tests/micro/worst_cases 3 full_space`, in µs, for 80,000 keys at the quota:

| | three trees | an entry for each key |
|---|---|---|
| put 100 bytes | 12.6 | 4.0 |
| get | 5.9 | 3.5 |
| put 64 KiB, and free as much | 1,118 | 192 |
| put 1,024 records | 6,875 | 1,994 |
| delete 1,024 records | 6,105 | 1,439 |
| a tick that frees history: median, worst | 1,609, 13,898 | 478, 622 |
| the first slice of a cold page of 256 records | 106 | 121 |

Fetching keys and versions six rows ahead then took that page to 35 µs.

The largest commits miss the aim of 50 µs for a request by far. So a space has a **rate**, which the machine enforces in lease time, since a range delete's cost does not show in its request.
At the default of 20,000 records a second, one space takes about 8% of the execution thread, and may run 50 ms ahead of its rate. An operator who adds many busy spaces can still slow leases.

A lease's grant, renewal, release or expiry touches no table of records. Each batch tests two counts, and a write off the short path tests its kind.
The router of the [lanes](lanes.md) runs records itself. A write with `if_held`, or from a gateway, makes the lanes meet, as any such write does.

The running fingerprint hashes 128 rows of each table every 5 ms, which could be 8 MiB of values. So a row keeps a digest of its key and value from when it was made or restored.
Replicas that store different values differ at once, but a bit that flips in a value in memory shows only after a snapshot has been restored.

One C++ client on a local cluster, with no limit on the rate, by `tests/micro/record_costs`. It is one run, at a load of over 100:

| value | one put; one get, in ms | puts; gets a second (calls at once) | a list, or a watch that catches up |
|---|---|---|---|
| 100 bytes | 1.2; 0.4 | 43,000; 73,000 (250) | 50,000 records in 0.4 s |
| 4 KiB | 3.5; 0.8 | 2,800; 5,900 (25) | 20 MB in 1.2 s |
| 64 KiB | 7.0; 2.8 | 180; 490 (2) | 26 MB in 1.2 s |

So large values move at 12 MB a second in, and about 20 out. A put of over 850 bytes takes two rounds of syncs. The latency of leases beside a busy space has not been timed.

## After a loss

Every survivor gets the token above which the new history counts as its revision, and the floor is put there. So stale swaps and watches fail, and no revision falls.

The plan was that `accept-loss` first applies the commits in the logs' unexecuted tails. It does not:

- Such a write was either confirmed or reported as not executed, and [only the lost disks knew](bugs/a-cordon-beyond-the-sync-point.md).
- Its guards name revisions, which only executing every request before it would give, and one of those may be what crashed the replicas.

Dropping them would lose confirmed data that a disk still has. So the command joins their parts, and saves them to a file before the replicas go on. The operator decides, while every key is still suspended.
A leader that is still running has executed its tail. At first its commits stayed applied, and the file got the values that they replaced. Now [it takes them back](bugs/a-refused-commit-stayed-applied.md).
If an earlier attempt has replaced a log by a first snapshot, all of that snapshot's records go to the file.

## What an etcd front needs

It can load a space by a list at any revision from the floor on, and then the changes after that. `Committed` has the revision at which the guards held.

[Anchors](anchors.md) are its leases.
