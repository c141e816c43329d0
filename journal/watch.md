# How watches work, and how expiries became prompt

**Problem.** Watchers need saved changes in order, resumable after any failover. The peak makes some
40,000 changes a second, and must not pay for it. And an expired lease was noticed only when someone
wanted its name or a patrol came by, up to 8 seconds later for each million leases.

**Pull, not push.** A watch is a read of a bounded history in the replicated state. That gives order,
rights and the absence of speculation with no new rule, and no queue for a slow watcher. Only reasoned
about: pushing notices, which get lost, so that the history and the polling would be needed anyway;
and a history for each watched prefix, which would cost nothing while nobody watches but makes a read
change the state, and cannot resume a watch that was away for long. The price is a delay of up to one
interval, and that each watcher makes the leader pass over every change. (At first every replica did.)

**Every figure here is from a busy 32-core VM** (load 44 to 147), with old and new run side by side.

Passing over a change took 19 ns while it had to be decoded, and 5 ns once the names were also kept in
a column of their own: about 0.02% of a core for each watcher at the peak. Recording one took 70 ns
before that change and 135 ns after it, in single runs.

**Expiry.** A timer for each lease had already lost (see [lease-tables.md](lease-tables.md)). Instead
a tree keeps a lower bound on the deadlines of each 16 rows, which a renewal does not touch. Shares of
all samples in `lease_costs`, with 1.4 million leases:

| finding expired leases | TTLs of 10 to 30 minutes: none expires | TTLs of 10 to 30 s, for 32 s: most expire |
|---|---|---|
| the patrol | 1.3% | 1.3%, and 2.2% in another run |
| a bound for each 16 rows (kept) | 0.1% | 5.8% |
| a bound for each row | not run | 10.8%, in that other run |

We guessed that a bound for each row would win, by touching only the rows that are due. It lost: every
lease that was renewed or released rings once too, and sixteen of those no longer share a visit.

Recording history took a further 0.6 to 1.4%. The whole mix, old against new, was 29 and 34, 35 and 39,
and 44 and 40 us a batch when none expires, which is within the noise. When most expire it was 39 and 46,
37 and 41, and 51 and 59: **11 to 20% slower**, or about 0.3 us an operation.

**Left open.** The search is bounded by how many bounds have come due, not by a budget, since a budget
would make its result depend on the bounds. A million leases that all first fall due in one slot, and
have all been renewed since, would cost one pause of some tens of milliseconds.
It has [since been given a budget](bounded-work.md), and that tick now takes under a millisecond. The test is
`BoundedWork.AnExpiryBehindManyRenewedLeases…`, which the mutant `expiry-search-without-budget` fails.
