# No legal request is expensive

**Problem.** Every replica runs every write on one thread, so one slow request or tick stalls all clients, and
50 ms deposes the leader. A review found a request of 322 ms and a tick of 206 ms, both within the default quotas.
The aims are 50 us for a request and 2 ms for a tick.

| cause | remedy |
|---|---|
| Nonces that collide in Abseil's hash under every seed | SipHash (libsodium), with a key for each process, for names and nonces. Tokens and client ids, which the machine hands out, keep the fast hash. |
| Acquiring or reading a name read all its holders | A name with several holders indexes their deadlines, limits and clients. An exclusive lease pays nothing for that. |
| The budgets counted names, and one name expired 1000 holders | They count steps on single claims, weighted by the size of the name. A request takes 32 at most. |
| Revoking 1000 holders wrote 1000 changes | All are revoked at once, and the sweep records the changes beyond the first few. |
| The expiry index corrected a million early bounds in one tick | It has a budget. What it finds then depends on its bounds, so the lowest level is now in snapshots: 8 bytes for 16 rows. |
| A watch read 4096 changes, and a list sorted buckets of 256 | 1024 changes or 32 KB of names; buckets of 128. |
| Growing one of 256 hash tables moved 6,000 entries | There are 1024 tables. |

Two other ways to bound the expiry index were only reasoned about. Exact bounds cost each renewal up to 16 cache
misses. A cursor that covers a fixed number of rows a tick would report every expiry up to 350 ms late.
