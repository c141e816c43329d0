# Catching up and repairs filled their donors' links

**Found by:** an independent test of 9f0c80d8 (core-1 and core-2).

**How it showed.** The load was about 600 writes a second, under 3 Mbit/s, and each link had the kernel's plain queue of 1,000 packets (B12, P7a, D57, X20, D27).

| Links | Transfer | Result |
|---|---|---|
| 100 Mbit/s | one follower, 60 MB behind | About 2 writes a second for 25 to 28 s. Eight holders of 3 s leases stopped being safe 5 to 13 times. |
| 100 Mbit/s | the same, after a `failover` | 33 to 39 s of that, with about 36 view changes. |
| 1 Gbit/s | two followers, 450 MB behind | Writes fell to about 4% for 22 to 28 s. |
| 100 Mbit/s | three replicas repair a snapshot of 36 MB | Nothing was answered for over 60 s, while the donors sent 1.4 to 2.9 GB. The link carries the snapshot in 3 s. |

With `catch_up_bytes_per_second = 8000000`, the longest gap in catching up was 81 ms. With unlimited links, the repair took 2.8 s.
During the repair `status` showed no progress, said that the group waited for an operator, and named `accept-loss`.

**Cause,** from reading the code. No bulk transfer slowed down on loss or delay.

- `Asks::due` had a fixed pace, of 671 Mbit/s or more. `Asks::wait_after` capped a retry's wait at `failure_timeout`, so once the donor's queue was that long, copies kept it full. Votes and heartbeats waited in the same queue.
- Later attempts went to the other peers, and filled their links too. After a view change, the log came from the new leader alone.
- `HoleFetch::advance` asked again for its whole window of 256 chunks every 10 ms, which is 275 Mbit/s. No setting paced it, and a repair did not report the download.

**Fix.** All bulk transfers go through [one fetcher](../one-fetcher.md), whose window shrinks on delay and loss. It asks again only for what a later answer shows to be lost.
A follower adopts a long log from the other followers, and a donor votes before it answers. `status` shows how much of a snapshot has come, and advises no `accept-loss` while a repair is copying.

**Tests.** `NarrowLinks.*`, `NarrowLinksAndDamage.*`, `Fetcher.*`, `Backlog.CatchingUpSlowsDown…` and `Diagnosing.ARepairThatIsCopying…`.
The simulator had missed the bug, because its links queued only 10 ms. It now has links with deep queues.
