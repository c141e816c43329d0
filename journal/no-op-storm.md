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
service's. Giving up sooner, or a sequencer that says "I do not have it", was not tried.
