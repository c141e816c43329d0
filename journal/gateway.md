# The HTTP gateway

Java, Node and curl could not hold a lease, and nothing passed a TCP load balancer. A native client is about 4,000 lines, so a fourth
was no answer. The target: with 10,000 connections, five times the calls a second of etcd's JSON gateway on the same cores, and
under 1 ms added to the median. [Idempotency keys](idempotency-keys.md) have their own entry. The options that lost here were
reasoned about, and not built.

## The server

The monitor had 340 lines of its own around cpp-httplib, which gives each connection a thread. That loop polled every socket in every turn,
and closed each connection after one request. Boost.Beast replaced both. Only four files include Beast or Asio. What is still ours is policy:

- Whom to close when full. Behind a load balancer every connection has the same host, so those that never finished a request go first.
- One step of one TLS handshake for each turn of a loop, [begun ones first](bugs/a-crowd-never-got-back-in.md), with hosts taking turns.
- Byte limits over a whole request, chunk framing and empty TLS records included.

Beast refuses a `Content-Length` that is no number. The old loop threw that header away unread.

## Whose key

| option | why not |
|---|---|
| The gateway has the cluster key, and checks passes | The process that faces strangers could do anything. |
| It has each principal's key file, and tokens derive from those | Every new or rotated key must reach every gateway, and one disk holds them all. |
| Tokens are principals' keys, encrypted to a gateway key | One more key to rotate. A stolen token could still do all that its key can. |
| **The token is the principal's key** | Chosen. The cluster decides rights, quotas and revocation, and a gateway stores nothing. |

The costs: a token has no expiry of its own, and only the cluster can tell a forged key, after a handshake. So new keys are rationed.

## Contenders

The lease machine refuses a client a name that it holds or awaits. On a shared identity, two callers could not share a semaphore or a line. A
gateway cannot track which identity has which name, since a lease may be released elsewhere. An identity for each acquire would
work on an old cluster, at the price of a `Register` and a `Goodbye` each. Idempotency keys needed a new operation anyway, so `Relay`
gives each acquire a fresh client id with no row. Acquires therefore need a finalized cluster.

## A pool of clients

One client for each key would be slow. A client has one batch of ordinary calls out, sends a datagram only every 3 to 10 ms while any call is out,
and has a rate of 20,000 a second. So each loop gives a turn's requests to an idle client, of up to 32 for each key. The pool grows in the
background, so no call waits for a new client or fails at its quota. All share one UDP socket, and are told apart by the id in each datagram.

## Waits

A lease that is granted after a wait of a minute would be unsafe on arrival, if its TTL counted from the caller's first send. Handing
callers their place in line would make each of them poll correctly. Instead `safe_for_ms` includes the time from the request's arrival
to the gateway's last poll, and the caller's one rule stands.

## Readiness

A gateway with no key cannot make a read. It can draw a rejection, which shows that a frontend is reachable, and that is what a load balancer
needs in order to choose among gateways. Frontends count those probes as dropped datagrams, so a gateway sends none while other answers arrive.

## First figures

These are rough: one run of `bench/peers/gateways.py --seconds 8`, on four cores of a machine whose load average was over 40. Five replicas or
members, the gateway (two threads) and wrk all shared those cores, without TLS. etcd is Debian's 3.4.23. Nothing has been profiled or tuned.

| calls a second, and median | 1 connection | 100 | 10,000 |
|---|---|---|---|
| Tidelock, `renew` | 433; 1.8 ms | 21,032; 4.1 ms | 32,148; 250 ms |
| etcd, `put` | 363; 2.5 ms | 5,222; 18 ms | 7,442; 1,045 ms (1,034 failed) |
| etcd, `keepalive`, which it does not save | 1,171; 0.8 ms | 9,896; 9.0 ms | 3,581; 2,328 ms |

At 10,000 connections that is 4.3 times etcd's `put`, so the target is not shown. Tidelock's p99 there was 3.9 s, against 2.1 s for `put`. The native client's median at 1,000 calls a second
was 1.5 ms in one run and 1.9 ms in the next, so the time that the gateway adds was lost in the noise.

## A saturated loop

With one thread and 10,000 connections, a quarter to a half of all calls were refused as overloaded. To the event loop, the socket to the cluster was one of 10,000
that were ready, so answers and the handshakes of new pooled clients waited for a whole round. Three runs of 5 s, each on four otherwise idle cores:

| one thread, each row with those above | good calls a second | failed | p99 |
|---|---|---|---|
| before | 20,949; 23,362; 19,952 | 37,252; 43,330; 84,432 | 1.4; 1.3; 2.0 s |
| answers are read between batches of requests | 33,433; 29,252; 31,271 | 0 | 2.4; 2.8; 2.6 s |
| response heads are appended directly, and headers freed early | 33,422; 31,414; 28,298 | 0 | 2.4; 2.7; 2.7 s |
| connections are accepted between batches | 34,311; 31,461; 32,523 | 0 | 2.3; 2.5; 2.5 s |

Only the first change clearly gains. The guess that the p99 was the wait to be accepted was mostly wrong, and its cause is not known. After the first change a call cost about 30 µs:
44% in the kernel, 18% in libc, mostly `malloc`, and the rest spread over Asio, Beast and the client. On busy shared cores, "before" made 12,387 and 23,225, and the first change 33,053.

`gateways.py --seconds 8` then gave these calls a second, with 10,000 connections on four cores. etcd is now 3.7.5. The script had used the gateway inside `tidelock up`, which has two threads.
It now runs `tidelock gateway`, which takes four.

| cores | threads | `renew` | etcd's `put` | ratio | etcd's `keepalive` |
|---|---|---|---|---|---|
| idle | 2 | 56,691 | 13,779 | 4.1 | 18,244 |
| shared with other work | 4 | 53,635 | 8,516 | 6.3 | 12,478 |
| idle | 4 | 56,184 | 12,084 | 4.6 | 16,325 |
| idle | 4 | 40,642 | 10,601 | 3.8 | 16,467 |

**So the target of five times is missed.** The run on shared cores shows nothing, since the other work varied. Four threads did no better than two, against the guess.
How the four cores divide among wrk, the gateway and the servers was not measured.

In the first of those runs, the median on one connection was 783 µs, and the native client's at 1,000 calls a second 782 µs.
