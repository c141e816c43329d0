# Rebuilding a million leases, and pauses

**Problem.** A replica rebuilds its state after a restart, a fetched snapshot or undone speculation.
`reset()` freed the old state in one call of 0.5 s, in which the replica was deaf. And all five must
serve within 5 s of a restart. **Every figure here is from a 32-core VM at a load of 50 to 70**, where
one binary varied by a quarter from run to run.

**Freeing.** The old state is now set aside, and each piece of the restore, or each batch, frees a
little of it: more rows than it can add, so the new state grows into the same memory. With 1.4 million
leases (`build/lease_costs`), `reset()` went from about 500 ms to between 0.03 and 0.4 ms, and the heap
grew from 576 to 636 MiB over the restore. A thread to do the freeing was only reasoned about: the
simulator could not run it, and it would fight the restore for the allocator's lock.

**A real restart** was profiled on one replica's data, left by an overloaded run of `peak.toml` with a
million leases: a snapshot, and 44 journal segments of 8 MiB. We had expected the disk to matter. Opening
and checking all files took 0.65 s. Restoring and replaying took another 4 to 6 s, spread thinly: no
function had 10%, and most of the top ones wait for memory.

**Tried, with no gain that could be measured:** prefetching index slots while restoring and for tokens about to
be issued, an inline path for one-byte varints, and skipping reads whose answers nobody hears. In
alternation, user CPU for the whole restart was 4.0 and 3.7 s before, 4.2 and 4.3 s after; the later runs
overlapped another benchmark unevenly. They were kept on reasoning alone. The last also spares followers
every `get`, `list` and `watch`.

**Not tried.** Replay is proportional to `snapshot_after_bytes`. Halving that would halve it, but double how
often each replica spends half a second of CPU on a snapshot, which bears on p99.

**The longest batch.** When 12,000 awaited leases expired within a tenth of a second under the peak's load, batches
of 20 took 115 us at p99.9 and 151 us at most. With no load, the same work comes in ticks of up to 3,300
notices, and the longest took 9 ms. A request that arrives just then waits for it.

**First touches.** The same benchmark showed batches of 6 ms at p99.9 while the heap grew, but only with huge
pages. We first took that for the busy machine. A test of its own showed that the first touch of a huge page costs
this VM 0.1 to 7 ms of the thread's CPU time, at the median 6 ms in one run and 0.3 ms in another. A growing log
touches about seven a second at the peak, and a restart some 280. A thread now touches them ahead of the replica
(`WarmHeap`). With a first version of it, run side by side, p99.9 fell from 6,672 to 302 us for batches of acquires,
and from 6,280 to 179 us for pieces of a snapshot. That version left the replica one page in sixteen to touch, so its
longest pause was as before. It was removed in `aa16273`; [latency.md](latency.md) has the one that stayed.
