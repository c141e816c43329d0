# `accept-loss` could not finish with many records

**Found by** an independent test (operators-3).

**How it showed.** With 955 MiB of records the command exited 4, and the cluster stayed down with its best disk `foreign`. The limit is 4 GiB.

**Cause.** An order lasted 10 s, in which the source had to build and write the first snapshot, and the others to fetch it. The command renewed only the source's, and itself waited for 10 s.
The source built the snapshot in its loop, so it answered nobody for 8 s, and built it again for each repeated order.

**The rule.** A recovery gives up only when there is no progress.

- Each replica reports one number, `work`, that rises as it builds, writes, fetches or loads a snapshot, or replays its log. Every wait of `accept-loss`, `backup` and `trust-disks` begins again when that is higher than ever (`Patience`), so a replica that keeps restarting prolongs none.
- The command renews every order while it waits. A replica renews its own while its fetch makes progress, so the group finishes even if the command is killed then.
- The source builds the snapshot once, on another thread, and executes nothing meanwhile. If its order has lapsed by the end, it drops the result.

| option | verdict |
|---|---|
| A timeout that grows with the state | It is still a guess at the machine's speed. |
| Orders that never lapse | An order must act once, and not long after its operator has left. |
| Build in small steps in the loop | Every part of the state would need a cursor. The machine stands still anyway, so a thread can read it, and its CPU time shows the progress. |

**Cost.** Three more fields in a replica's report, which was at a datagram's limit. A report whose counters are all near their largest values now leaves out its histograms.

**Tests.** `second_losses.py slow-copy` and `slow-copy-alone`.
