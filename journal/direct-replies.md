# Replies: relayed, or straight from the replicas

In the paper every replica answers the client, which counts the votes. That saves a hop, but makes five
datagrams of each reply. We built it in `1844494` (`ALT_DIRECT=n`): stamps carry the client's address,
each replica has n threads that seal and send, and the client waits for the leader and two that agree.
[The method, and the noise](alternatives.md). One run each:

| load | route | p50 ms | p99 ms | never completed |
|---|---|---|---|---|
| one client | relayed | 1.20 | 2.0 | 0 |
| | direct, n = 1 | 1.19 | 2.3 | 0 |
| 50,000 a second, 1% loss | relayed | 0.90 | 2.8 | 0 |
| | direct, n = 2 | 1.08 | 3.6 | 0 |
| the peak, 1% loss | relayed (four runs) | 1.1 to 1.3 | 3.2 to 43 | 0 |
| | direct, n = 2, 14 load processes | 3,515 | 7,123 | 1,543 of 735,380 |

Relaying stays. On loopback the hop is too cheap to see beside the sync, and at the peak the machine
cannot carry 1.25 million replies a second. The load generator, which must open them all, ran 3.6 s
late, so that run shows the limit of the whole machine and not of the replicas alone.

On [separate machines](separate-machines.md) it collapsed at 75,000 a second, where relaying held (one
run each, with the old retries): the five replies filled the load machines' network queues. The floor's
direct route does carry more than its relayed one there. Deputies reach as far without the clients
hearing from replicas, so it is not kept as an option.
