# How the lease machine stores 1.4 million leases

**Problem.** Every replica runs every operation, and the leader does so on the request path. We
aimed at 0.5 us an operation, 250 bytes a lease and a second to restore a million, with no pause
from growth, sweeps or snapshots, and with the same behaviour on a replica that was restored.

`build/lease_costs` (`tests/micro`) measures the machine alone: 1.4 million leases with values of 0
to 64 bytes, 30,400 clients, batches of 20, 84% renewals, and names and handles drawn uniformly,
which is the worst case for the cache. **Every figure here is from a busy 32-core VM** (load 14 to
28, one shared 32 MB cache). The same binary varied twofold from run to run, so compare only figures
that were taken together. These three ran at the same time:

| | mix, us an operation | acquire, us | restore, s | reset, s | bytes a lease |
|---|---|---|---|---|---|
| A. B-tree of names, B-tree of timers | 1.7 | 4.6 | 5.9 | 2.4 | 323 |
| B. hash and unsorted buckets of names, B-tree of timers | 1.8 | 6.0 | 6.5 | 0.9 | 319 |
| C. the same names, and a patrol instead of timers | 1.3 | 3.4 | 2.9 | 0.7 | 296 |

A is commit 302017c. It ran with one TTL for all leases, which flatters its timers; B and C ran with
random TTLs. A's best run, on a quieter machine, was 1.1 us. C was kept; with a faster patrol and
the principals' checks it measured 1.6 us and 3.3 s under a heavier load. **All three aims are
missed** in these runs. Profiles show the time in lookups that miss the cache.
[replica-cost.md](replica-cost.md) reworks the indexes and the prefetching, and has figures from a quiet machine.

**Names.** We guessed that a B-tree with the first 16 bytes of each name inline would be cheap
enough, since 84% of operations need no name. It took over 30% of all cycles, and twice the time
when names shared a longer prefix. Only `list` needs order, so names are now found by hash, and
kept in unsorted buckets of up to 256 that `list` sorts as it goes.

**Expiry.** A renewal only stores a deadline. At first each lease had a timer that was set again
when it rang early. That looked free until the benchmark drew random TTLs; then the timer tree was
the largest item (over 20%). But an expired lease matters to nobody unless someone waits for it. So
only waiters have alarms, the first in line watching the holders' deadlines, and a patrol walks the
table to reclaim memory. For that to be deterministic, a row's position is part of the state. The
price is that a dead lease counts against quotas for some seconds. A timer wheel was only reasoned
about: the order within its slots would have had to survive a snapshot. Watches later needed prompt
expiries, and for leases the patrol gave way to an index: see [watch.md](watch.md).

**Prefetching** a batch's index slots, and then its rows, halves the mix: 1.7 us against 3.4 in one
sitting. **Huge pages** (glibc's tunable, on A) gave no clear gain and stalls of 5 to 8 ms.

**Snapshots** save a row before its first change and scan the rest, 128 rows (about 50 us) at a
time. Batches took about 40% longer meanwhile. `fork()` was not tried: it pauses to copy the page
tables, and the simulator could not run it.

**Freeing and rebuilding** the tables are in [restart-speed.md](restart-speed.md).
