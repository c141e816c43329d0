# When a client sends a call again

**The problem.** With 1% loss, 2% of calls lose their request or their answer, so p99 is the first
retry delay plus one more try. Clients may send at most 1.1 datagrams an operation. A runner makes
about seven calls a second, and a call takes 1 ms on one machine but 10 ms across sites.

**Options**, in a throwaway Monte Carlo model, not on a cluster: 5,000 clients, 140 calls each with
the first 35 left out, 1% loss each way, and a lost answer repeated from the sequencer's cache.
Latency is log-normal; "spikes" adds up to 20 ms to 0.5% of calls. Each cell is p99 in ms, and
datagrams for each call.

| first delay | median 1 ms | with spikes | median 10 ms |
|---|---|---|---|
| fixed at 2 ms | 2.69, 1.032 | 3.02, 1.054 | 16.1, **5.78** |
| TCP's mean + 4 deviations, from all calls | 2.85, 1.035 | 3.48, 1.053 | 24.3, 1.031 |
| the same with Karn's rule and its back-off | 2.67, 1.045 | 3.09, 1.067 | 23.1, 1.039 |
| second highest of 32, from calls sent once | 2.24, **1.363** | 2.42, **1.393** | 17.2, **3.00** |
| second highest of 32, from all calls (chosen) | 2.52, 1.068 | 2.92, 1.087 | 22.1, 1.069 |

The choice was made by reasoning, and the model came afterwards. It shows a smaller lead than
expected: TCP's rule is only about 6% slower, and sends less. The order statistic stays because its
share of retries (2 in 33) does not depend on the shape of the distribution, and its rank is a
direct way to trade datagrams for p99. Leaving out retried calls, as TCP does, ruins it: the window
then holds nothing above the delay, which can only shrink.

Two guards, each with a test: a sample counts for at most twice the delay that its call had, so a
stall cannot do more than double the delay; and the delay is at most twice the median (at first [five times](latency.md)), so that
heavy loss cannot ratchet it up.

**Outages** (reasoned, not compared). If each call backed off by itself, a stall of one second at
the peak would leave 250,000 calls retrying ten times a second. So once a retry has brought no
answer of any kind, a connection retries only one call, at every sequencer. When that is answered the
rest follow.

## A queue, an outage or loss?

They look alike, and want opposite things. Probing every 90 ms ends an outage quickly, but 30,000 clients
then keep [a queue](overload.md) full for ever. [protocol.md](../docs/internals/protocol.md#retries-and-overload) has
the rules; these are the reasons. Figures are from the model in that file, unless they name a workload.

- **Waits double, up to 384 ms.** A cap of 1 or 2 s drained queues no sooner, and recovered from an outage 1
  to 2 s later. Growing by half rather than doubling left a deep queue full 1 to 3 s longer.
- **A new sequencer announces itself** to those who asked it while it stood by. So long waits cost a failover
  nothing.
- **In total silence waits grow by only a sixth.** Nobody can announce anything to a client that is cut off,
  and a test of a cut-off holder failed without this. The price: with the standby dead, a deep queue takes
  about twice as long to drain.
- **Caution** makes the next call allow for the last one's latency. At first it grew eightfold with each late
  answer, but each step takes as long as the queue. Then any answer over 100 ms late was believed at once,
  which starved unlucky clients at a short queue that drops. Now it is bounded by how long the *last copy*
  took, which tells the two apart.
- **A lossy path** (`e5bc333`). Doubling took the p99 of `gap-hurricane` from 185 to 767 ms. Two very late
  answers in 32, each prompt after its last copy, now mean loss, and the waits of silence apply: 153 ms, one
  run each. The first version also took a queue that is always full for loss; a test caught it (`06c7370`).
