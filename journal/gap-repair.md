# Gap repair: asking, copies, parity, or stop-and-wait

A replica asks for all its missing stamps at once. We built four rivals
([the method, and the noise](alternatives.md)):

- **Copies** (`43ed966`, `ALT_COPIES=1`). Each round of stamps goes out again with the next. Stamps
  fill their datagrams, so a copy shares a train with them, not a datagram.
- **Parity** (`5c00d41`, `ALT_PARITY=1`). An XOR of up to four stamps follows each round.
- **Stop-and-wait** (`c4ef8c4`, `ALT_STOP_AND_WAIT=1`). One gap at a time, and the leader waits until a
  majority has its no-op. With `=2`, as in the paper, only replicas are asked, never the sequencer.

Copies and parity fall back on asking. Each figure is one run, in the same order across a row.

| `gap-storm.toml`, 10% loss | p50 ms | p99 ms | gaps that the leader asks about, a second |
|---|---|---|---|
| asking | 1.76, 1.35 | 214, 14.3 | 1,048, 953 |
| copies | 1.41, 1.39 | 15.5, 15.6 | 296, 305 |
| parity | 1.46, 1.32 | 55.6, 14.0 | 159, 150 |
| stop-and-wait | 1.43 | 16.5 | 977 |
| stop-and-wait among replicas | 1.40 | 15.0 | 975 |

| `peak-loss.toml`, 1% loss | p50 ms | p99 ms | gaps |
|---|---|---|---|
| asking | 1.11 to 1.30 | 3.2 to 43 | 95 to 111 |
| copies | 1.53, 1.24 | 45.6, 2.9 | 27, 24 |
| parity | 1.30, 1.24 | 3.8, 3.5 | 1, 3 |
| stop-and-wait among replicas | 1.21 | 3.6 | 104 |

In the three runs with p99 above 45 ms the load generator was late (by 142, 1.7 and 2.4 ms).

Parity removes most gaps, and no client can tell: a repair on loopback takes far less than a sync, and
the tail belongs to the clients' own lost datagrams. Asking stays, since the others need it anyway.

**We expected stop-and-wait to collapse, and it did not.** A thousand gaps a second leave a millisecond
for each, which is plenty here. By arithmetic alone, it must fall behind once gaps a second times the
round trip nears one, as it would between machines. These runs decided no no-op, so the leader's wait
for a majority was never measured.

`gap-storm.toml` gives the leader only 1,000 gaps a second, not the 2,500 that we aim to survive. In
one run of `gap-hurricane.toml` (20% loss) the default was overloaded: 1,486 gaps a second, p50 1.4 s,
68 of 736,936 operations never completed, and the load generator 1.1 s late.
[no-op-storm.md](no-op-storm.md) reaches 3,700 gaps a second.
