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

**Measured** once each, with three replicas, disks in memory and a heavily loaded machine. Every process was killed during the first run's copy, and the second run kept every record.

| state | `backup` | `check-backup` | the second `accept-loss` | the source's peak memory | `restore`, one disk |
|---|---|---|---|---|---|
| 70,944 records, 4 GiB | 87 s | 4 s | 234 s | 17 GB | 17 s |
| 15.7 million small records | 28 s | 27 s | 63 s, with the source slowed by pauses | 10 GB | 15 s |

**A wrong guess.** At first the command sent the source the order to begin and then a renewal. A replica obeys one order for each survey, so the renewal was dropped, and a build of over 10 s was thrown away. Only the run with small records showed that. The order to begin now renews too.
No test in CI has so long a build.

**Tests.** `second_losses.py slow-copy` and `slow-copy-alone`.
