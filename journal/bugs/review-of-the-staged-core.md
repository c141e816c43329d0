# An independent trial of the staged replica, the flat tables and the edge

A reader who wrote none of them read the three redesigns at 443708c1, ran them against 2b3d9dc, and read the tests that they changed.
The reader then read the changes up to 5b3512a7, which only the last simulator run covers. The trial found one stall, and no wrong answer, lost write, divergence or data race.

## What was wrong

| what happened | the missing rule | test |
|---|---|---|
| At 5b3512a7 the journal's read cache was bounded in bytes, but reading ahead was bounded in extents, and one write can fill a segment. With `segment_bytes` raised to 32 MiB, reading ahead pushed out the extent that was wanted, so an evicted entry never came back. Had its read finished at once, `find` would have used freed memory. By calculation, two readers could starve each other with the default segments too. | A reader looks ahead only within its share of the cache. | `ArchiveOfLargeWrites.ReadingAhead…`, which fails without the fix |
| A frontend's connection table now starts with 512 sets. When one filled up, it forgot a connection and its replay window, though it was nearly empty. By calculation, that strikes a few frontends in a hundred on their way to 30,000 connections. A replayed write would still have run once. | Below its usual size, which was the size in 2b3d9dc, a full set makes the table grow. | `ConnectionTable.ASmallTableGrows…`, which fails without the fix |

## What was run

The differential runs used one throwaway program, linked once with each release's lease machine. It sent batches with names of up to 255 bytes and values of up to 257, crowded round the inline sizes.
It also sent odd TTLs and write numbers, copies, cut and padded requests, overlong varints, and rotated or amended keys. Its limits were small enough to fill.
A second machine heard only half of the batches, and was restored again and again from snapshots that were written while requests ran.

| run | result |
|---|---|
| Version 1, new beside 2b3d9dc: 1,000 seeds of 2,500 batches | Every answer, fingerprint and final snapshot was the same. So the short path agrees with the old long one. |
| The same, with 20,000 or 140,000 acquires of one TTL at a time: 12 seeds | The same. |
| Version 2, with keep-alives, a finalize and new limits under way; restored beside running: 1,000 seeds, and 24 with those mass expiries | No difference. After a mass expiry, no lease, waiter or name was left. |
| The simulator: 3,001 seeds from 7700000, and 6,001 from 7710000 | None failed. |
| The simulator with both fixes, on 5b3512a7: 1,000 seeds from 7720000 | None failed. |
| Five real replicas, 13,500 operations a second, 1% loss, 11 faults in 44 s | All 595,245 completed; no violation and no lost lease; 70 no-ops and 8 view changes. |
| The same under ThreadSanitizer, at 0.3 of the rate, on four busy cores | No report, no violation and no lost lease. It was overloaded: 651 of 176,562 did not complete, and p99 was 6.6 s. |
| Rollback: all five killed with scaled journals, and three restarted as 2b3d9dc | The replicas counted two full journals. All five voted, each with 21,897 leases, and the mixed cluster passed a second load. |

The real replicas were built with 64 KiB of resident log, a usual snapshot of 256 KiB, segments of 256 KiB and a snapshot after 512 KiB. So they evicted entries, scaled their journals and reused segments throughout.

Not run: power cuts on real disks, a state of real size, damaged snapshots or backups beyond the existing tests, and the refitted mutants. At version 2, the short path was compared with the long one only by reading.

## Guesses that were wrong

- *A draft of an undone state is published.* Each turn, the snapshotter sees the executor out of step before the executor starts over, and pieces of an earlier epoch are dropped.
- *A deposed leader sends a speculative result.* It sends only while it leads, and after it has checked that its log holds all that it submitted.
- *`splice` takes an evicted entry for a different one.* Only saved entries are evicted, and an adoption starts again from the sync point.
- *A segment is reused under an evicted entry.* Eviction skips what the snapshot covers, and the archive is told what to retain in the same turn.
- *An accepted loss copies a half-restored state.* `begin_history` drops it unless the results up to the sync point have been collected.

## The changed tests

| change | verdict |
|---|---|
| The simulator's invariants read prefixes from the log. | As strict, and they now cover evicted slots. |
| `block_executor` stops snapshots too. | It matches what ships. |
| The drawn window is the least one. | As strict. A third of the seeds still have a fixed window. |
| A third of the seeds scale their snapshots, and so take fewer. | Those seeds test the new rule. |
| The renewal grid's five tests were deleted. | Four are in `RenewalTimes.*`, and the fifth is `Groups.FreedSeats…`. They also run against servers with no keep-alives. The bound on a burst is now a group of 256 with keep-alives, and it leaves out the first second. |
| Tests of waiting lose notices or answers at a named step. | As strict. Eight known issues became assertions, which are skipped against servers with no keep-alives. |
| Fifty calls leave in four datagrams, not two. | The rule changed. Both cases assert an exact count. |
| The bench's checker runs on all cores, and its ring carries bytes. | The same rules. Tokens are still compared in order. |
| Seven mutants were refitted. | By reading, each plants the same bug. |
| The random operations had no value of over 29 bytes. | That became a gap when values of 32 bytes or more left the row. They now reach 47. |

## Still open

- With `segment_bytes` raised far above its default, the wanted extents of several readers can together exceed the cache's 63 MiB, and push each other out. This is from reading. The cache has since been given room for a segment for each reader (`ArchiveOfLargeWrites.ReadersDoNot…`).
- No test of real processes reaches eviction or a scaled journal, since the two sizes cannot be configured. Only the simulator and unit tests do.
- `check-backup` no longer notices two rows with one token, in a file whose checksum is right. `restore` uses no such row.
- A peer's request for an evicted entry that is damaged on disk makes the replica exit, as a damaged snapshot does when it is restored.
