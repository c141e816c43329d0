# The baseline

Later versions are measured against commit `0851ccc140af91ac857a7bfe3652cc3fd432aff7` (`0851ccc`):
the first that ran the whole service at the full rate, synced and sealed, before any
speed work. Three runs each with fresh seeds, on 32 otherwise idle virtual cores (AMD EPYC) with one
disk. The floor ran before each: p50 0.97 to 1.20 ms, p99 1.7 to 6.2 ms.

    make && build/tidelock bench bench/workloads/peak-loss.toml --json

| workload | operations a second | p50 ms | p99 ms | p99.9 ms | longest stall ms | datagrams an operation | not completed |
|---|---|---|---|---|---|---|---|
| `peak-loss` | 249,718 | 2.7 | 739 | 1,778 | 4.9 | 1.87 | 0 |
| | 249,677 | 1.8 | 653 | 1,572 | 5.3 | 1.66 | 0 |
| | 249,792 | 1.8 | 735 | 1,605 | 4.2 | 1.79 | 1 |
| `crashes` | 250,600 | 1.5 | 613 | 1,473 | 21.6 | 1.65 | 0 |
| | 250,302 | 1.7 | 540 | 1,321 | 19.4 | 1.48 | 1 |
| | 250,010 | 1.7 | 706 | 1,432 | 14.0 | 1.92 | 0 |

No run had a violation or lost a live lease. The tail is a retry storm at some of the sequencer's
threads, and the load generator was itself 28 to 240 ms late at p99: see [latency.md](latency.md).

The baseline has one fault that its own checker did not know of: a client that asks for a name that
it already holds or awaits may queue behind itself, where it should be refused. That was fixed next.
