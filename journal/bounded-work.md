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
| A watch read 4096 changes, and a list 256 names | 1024 changes or 32 KB of names; 64 names. |
| Growing one of 256 hash tables moved 6,000 entries | There are 1024 tables. |

Two other ways to bound the expiry index were only reasoned about. Exact bounds cost each renewal up to 16 cache
misses. A cursor that covers a fixed number of rows a tick would report every expiry up to 350 ms late.

## What it measures

`build/worst_cases` runs each scenario four times and keeps the least time for each call, which removes
interruptions but not a slow cache. **All figures are from a 32-core VM at a load of 35 to 80.** The first
column is the review's, from its own programs on a busy machine.

| us | before | median | worst |
|---|---|---|---|
| register, up to a million clients | 322,000 with chosen nonces | 0.6 | 20 |
| acquire, up to 3 million leases | | 1.4 | 48 |
| acquire, longest names and values | | 1.9 | **62** |
| `acquire_all`, 16 names of 1000 holders | 46 to 308 | 13 | 13 |
| the same, just as they have all expired | | 74 | **74** |
| `acquire_all`, 16 new names | | 16 | **92** |
| get, 1000 holders | 24 | 4.7 | 16 |
| list a page; of long, expired names | 7 to 11 | 24; 34 | 48; **66** |
| watch, far behind | 5 to 14 | 10 | 23 |
| revoke 1000 holders (admin right) | | 69 | **184** |
| tick: 500 names of 1000 holders expire, each with a waiter | 206,000 | 97 | 1,343 |
| tick: the old deadline of 3 million renewed leases | 46,000 | 202 | 256 |
| tick: 12,500 leases expire, each with a waiter | | | **2,424** |
| tick: 200,000 waiters miss their turns or time out | 2,500 | 15 | **2,073** |

The figures in bold miss the aims. The two ticks are paced to call 12,000 waiters within 100 ms, which P8 needs; a
shorter `tick_interval` divides them. We believe, without having profiled single calls, that the slow acquires are
those that split a bucket of names or grow a hash table, which happens once in a hundred or more.

**The common path.** `lease_costs` before and after, two at a time on one core, three times, by the median batch:
renewals are unchanged, the fleet's mix is 1 to 5% slower, and an acquire 5 to 11%, largely for SipHash.

**A wrong turn.** Buckets of 128 names brought every list under 50 us, but with the larger B-tree, and 1024 hash
tables whose headers were 32 bytes each, an acquire was 30% slower. The buckets went back to 256, and the headers to 16 bytes.
