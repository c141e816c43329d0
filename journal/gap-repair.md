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

## 2,500 gaps a second

`gap-storm.toml` gives the leader 1,000 gaps a second and `gap-hurricane.toml` 2,200 to 2,300, and their
tails are the clients' own retries: `gap-storm` had a p99 of 14.5 ms before the first three changes
below and 15.7 after. So `server-gaps.toml` loses 27% between servers only. Reading the code showed:

1. **Loss passed for distance.** Answers were timed from the first ask, so each lost ask lengthened the
   next wait; by arithmetic, to six round trips at this loss.
2. **Waits doubled,** so of thousands of losses a second, the unluckiest waited tens of milliseconds,
   and could fill the sequencer's window. A wait is now a third of the time already waited.
3. **Every retry went to all peers,** and all answered. Now it goes to half of them.
4. **A lost vote of the leader's cost a whole sync,** since nothing is saved without it. It is now sent twice.

Each line is one run of 3 s at the peak, on 32 quiet cores.

| | gaps a second | p50 ms | p99 ms | longest stall ms | |
|---|---|---|---|---|---|
| before | 1,111 | 9,039 | 13,648 | 37 | collapsed, on a contended host |
| 1 to 3 (`4f8985c`) | 1,189 | 4,549 | 10,644 | 83 | the same |
| 1 to 4 | 2,676 | 1.9 | 8.5 | 3.8 | |
| | 2,685 | 2.0 | 5.8 | 7.4 | |
| | 1,059 | 11,554 | 13,997 | 33 | collapsed |
| 1 mended again (`48ebf26`) | 2,658 | 1.7 | 3.3 | 2.7 | |
| | 2,628 | 1.6 | 3.3 | 4.5 | |
| | 2,684 | 1.6 | 20.1 | 9.9 | one view change; the generator 2.7 ms late |
| | 2,636 | 1.6 | 3.5 | 5.1 | |

All operations completed except in the collapses. The first mending of 1 was wrong. It took four late
answers in a row for distance, but after any pause gaps come in a burst, whose stragglers all arrive in
a row, and the wait runs away. Now a late answer counts only if no prompt one has come for a timeout.
That this caused the collapses is an inference: the clients' behaviour under overload changed between
the same two sittings, and four runs are few.

At 1% loss the second vote is within the noise (p99 2.47 against 2.57 ms, one run each).

**Bad:** `gap-hurricane.toml`, where over a third of all tries are lost on the clients' own hops.
At `48ebf26` it never stalled, but p99 was 767 ms and 2 operations did not complete. With the earlier
clients and changes 1 to 3, p99 was 185 ms and all did. Clients have since learnt to
[retry sooner on a lossy path](client-retries.md) (`e5bc333`).
