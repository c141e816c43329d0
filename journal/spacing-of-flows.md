# Where a call waits across zones

**The problem.** With 0.5 ms on each hop and 1% loss, `region-holders` had a p50 of 5 ms and a p99 of 13 to 18, though no thread was full. Four hops take only 2 ms.

These are means in ms, one short run each on 32 quiet virtual cores ([method](sharing-the-cores.md#method)). `region-holders` had filled only a fifth of its table. `region` ran with half the usual linger, and the new spacing.

| | `region-holders` | `region` | of which the network |
|---|---|---|---|
| from the stamp until it is saved | 1.95 | 3.20 | 1.0 |
| meanwhile, until its results come | 1.69 | 3.45 | 1.0 |
| from the frontend's reading to its answer, with the wait for a round | 2.35 | 4.20 | 1.0 |
| the client's p50 less that: the network, the generator's beat, and **the spacing** | 2.07 | 1.42 | 1.0 |

A gateway of `region-holders` makes 2,600 calls a second at most. So eight seldom waited, and it sent one datagram in a third of its timeout, about 2 ms.
A lost datagram shows only when the next one arrives, and its copy then waits for another spacing. Worse, a frontend forgets a connection's last call when none is open, so after such a pause it may not notice the gap at all.

| option | |
|---|---|
| Remember each connection's last call | Only reasoned about. It would leave the two spacings. |
| Always a quarter of the spacing | Only reasoned about. A slow service would get four times the datagrams. |
| **A quarter, while four calls are open and the timeout is under 16 ms** | Kept, in [rule 3](../docs/internals/protocol.md#retries-and-overload). Such a connection also nearly always has a call open. |

| `region-holders`, the same build | p50 | p99 | p99.9 | datagrams an operation | servers' CPU, us an operation | generator's |
|---|---|---|---|---|---|---|
| a third of the timeout | 4.42 | 9.06 | 12.0 | 0.10 | 18.3 | 6.7 |
| **a twelfth** | **3.67** | **6.38** | **9.0** | 0.23 | 20.7 | 8.1 |

The gain is the shipped client's, and none of it the generator's.

What remains in `region` is behind the sequencer. The leader misses 390 stamps a second, each gap holds up its log for a round trip, and its execution thread is three quarters full.
[Parity](parity-for-stamps.md) did not mend that on one machine.
