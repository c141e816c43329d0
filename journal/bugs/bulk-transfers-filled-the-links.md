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

**Cause,** from reading the code. No bulk transfer slows down on loss or delay.

- `Asks::due` has a fixed pace, of 671 Mbit/s or more. `Asks::wait_after` caps a retry's wait at `failure_timeout`, so once the donor's queue is that long, copies keep it full. Votes and heartbeats wait in the same queue.
- Later attempts go to the other peers, and fill their links too. After a view change, the log comes from the new leader alone.
- `HoleFetch::advance` asks again for its whole window of 256 chunks every 10 ms, which is 275 Mbit/s. No setting paces it, and a repair does not report the download.

## Still open

All bulk transfers need one fetcher, with a window that shrinks on loss or delay, and retries that follow the round trip. A donor's votes must not queue behind them, and `status` should show their progress. No fix has been tried.

`Backlog.CatchingUpSlowsDown…` is expected to fail: over narrow links, a follower that catches up within 10 s at a low pace does not at the default. Calls took at most 100 ms in such a story, probably because a simulated link queues only 10 ms of what it sends. So no test shows the stall yet, or the repair.
