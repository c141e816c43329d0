# Thousands of no-ops a second

Loss alone hardly ever makes a no-op, because someone has the stamp. So `8aeec35`
(`ALT_LOSE_PERCENT=20`) has the sequencer neither send nor repair a fifth of its stamps. The aim: at
2,500 no-ops a second every operation completes, with no stall over 20 ms.
[The method](alternatives.md). Three runs at the peak:

| other loss | no-ops in a run of 3 s | leader's gaps a second | never completed | longest stall ms | p50 ms | p99 ms | datagrams an operation |
|---|---|---|---|---|---|---|---|
| 10% | 8,033 | 3,723 | 0 | 0.6 | 313 | 1,269 | 2.0 |
| 10% | 8,116 | 3,804 | 0 | 0.8 | 218 | 1,302 | 2.0 |
| 1% | 8,435 | 2,927 | 0 | 1.6 | 641 | 1,585 | 1.9 |

That is about 2,700 no-ops a second, with no view change and no violation, so the aim is met as worded.
But the latency is that of an overload, and a longer run might not complete. The leader spends 5 ms on
its six asks before each no-op, every later slot waits behind it, and clients send each call twice.
The load generator ran 240 to 650 ms late at p99, so we cannot say how much of the delay is the
service's.

## Stamping again

`no-op-storm.toml` makes this a standard workload: no copy of 23% of the stamps reaches any replica. The
sequencer still has those requests, and the leader's empty results tell it of the no-op, so it stamps
them again at once. That needs no new message. And since a no-op now costs its clients only one more
trip, the leader gives up after three asks, about 1 ms. Runs of 3 s at the peak, on 32 quiet cores:

| | no-ops a second | p50 ms | p99 ms | longest stall ms | datagrams an operation |
|---|---|---|---|---|---|
| before | 2,396 | 33 | 469 | 2.5 | 1.75 |
| stamping again, three asks (`4f8985c`) | 2,788 | 4.0 | 20 | 5.0 | 1.11 |
| and the leader votes twice | 2,830, 2,876, 2,779 | 3.6, 4.1, 3.8 | 11, 18, 12 | 1.4, 1.3, 1.6 | 1.07 to 1.15 |
| with all of [gap-repair.md](gap-repair.md) (`48ebf26`) | 2,679, 2,601 | 2.7, 3.0 | 8.5, 10 | 1.3, 2.5 | 1.07, 1.08 |

Every operation completed in all of them. A batch is stamped eight times at most, or one that can never
arrive (too large for some link, say) would go round for ever, ahead of all others. A leader that is far
from the sequencer gives up too soon at first, and learns the distance from the answers that come late.
