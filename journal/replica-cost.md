# What an operation costs a replica

**Problem.** A replica is one thread, and it was full at about 300,000 operations a second, so the peak
left no slack. We aimed at 0.4 us an operation. **That is missed: it now costs about 1.5 us, and is
full between 600,000 and 700,000 a second.**

These machines have no cycle counters. Figures are times, samples of `perf`'s clock, or instructions
counted by `callgrind`. "Quiet" is 32 virtual cores with nothing else on them, and is one run unless
several are listed.

## Why it was slow

A read that misses the cache took 310 ns here, and one in 16 MB nearly as long: the shared cache is of
little use. With 128 prefetches in flight, each took 10 ns. So what counts is how many misses happen
*in turn*.

`build/lease_costs 32` runs the lease machine alone, in batches of 32, with 1.4 million leases that are
drawn uniformly. The first two columns ran side by side on a busy machine, where one binary varied by half.

| ns a request | before | after | after, quiet |
|---|---|---|---|
| renewals | 419 | 236 | 229 |
| acquires of new names | 2,784 | 1,391 | 1,219 |
| the peak's mix | 752 | 459 | 353 |
| the mix during a snapshot | 1,104 | 940 | 542 |

The changes went in together, in two commits, so their shares were not measured apart.

- **`Lookahead`** follows all four links of a batch's requests, where two were followed. A renewal reads
  one cache line of its claim.
- **The hash index** probes linearly, so a key's line is known from its hash. Abseil's tables keep marks
  and slots apart. The price is 60 lines of our own. Names had also been hashed with no seed.
- **The order of names** compares sixteen inline bytes first, and a name leaves its bucket without a search.
- **The expiry index** takes in new rows 32 at a time.
- **`wire::Pen`** gathers a record's fields on the stack. Every encoder gains by it.

A lease takes 347 bytes, not 324. The largest replica in the runs below took 580 to 740 MiB.

## End to end

`shared-sockets.toml` at a part of its rate, for 8 s, quiet. Every operation completed.

| a second | p50 ms | p99 ms | |
|---|---|---|---|
| 300,000 | 1.0 | 1.8 | |
| 400,000 | 1.1; 1.2 | 19; 28 | before the snapshot fix below; after it, for 15 s on a contended host |
| 500,000 | 1.2 | **5.8** | with a snapshot on every replica |
| 600,000 | 1.5 | 96 | under 7 ms for the first 4 s; then the leader fell behind |
| 700,000 | 1,700 | 4,100 | 5 s, on an earlier commit |

So 500,000 held a p99 of 10 ms once, and 300,000 did so with room to spare. The leader is the limit. At
600,000 its thread spent 27% in the kernel and 5% in the cipher, and no other function had 5%. The
sequencer's core was mostly polling. The peak at twice its rate, on 30,400 sockets, completed
every operation with a p99 of 270 ms, but the generator was 5 ms late and the machine was full.

At the peak, the leader still shows 80% of a core and followers 63% (90 and 73 before). Nearly half of
the leader's is in the kernel, much of it in waking and being woken, which a busier replica does less.
`peak-loss` for 15 s had a p99 of 2.3 ms and a p99.9 of 3.5.

**Wrong guess:** that the lease machine's 0.35 us would carry over. In a cluster that fills the machine
it is about 1 us, by its share of the profile. Code that never misses the cache slows too, probably because the virtual cores share
real ones. The mix runs about 1,700 instructions a request, spread thinly.

## Also kept

- **The relay asked a lagging leader for every result** that it had yet to compute. That was a quarter of
  the core's samples in an overload. It now waits until results stop coming.
- **Snapshots had no bound on a piece.** Rows that changes saved while the disk was busy were handed over
  all at once. Found by reading, after runs at 400,000 to 600,000 a second all had a p99 of 50 to 80 ms.
  That it caused those is not shown.
- **Servers receive trains whole** (`UDP_GRO`). In one overloaded pair the leader's share in the kernel was
  24% against 27%.
- **A follower executes two slots a turn,** so that its votes wait less. Against eight, in `peak-loss`: p99
  2.2 to 3.9 ms (five runs) against 2.5 to 3.0 (three), and p99.9 under 4 ms in four of five against none.
  That is within the noise.

## The sleeps of 4 to 8 ms

There are two kinds, and neither is removed.

**In the file system.** A trace of the scheduler showed the thread waiting in `ext4_sync_file`. If the disk
finishes a write before the call that submits it has returned, the kernel does the flush there and then.
On a very busy machine that happened about twice a second to each replica, for 0.2 ms on average and 1.8
at most. The vote had to wait for that flush in any case. `IOSQE_ASYNC` gives the whole write to a kernel
thread, and lost in each of three pairs of `peak-loss`:

| | p50 ms | p99 ms | the leader, % of a core |
|---|---|---|---|
| submitted by the replica | 1.07, 1.05, 1.00 | 2.9, 2.4, 2.4 | 81, 80, 82 |
| `IOSQE_ASYNC` | 1.23, 1.21, 1.22 | 3.2, 3.4, 5.1 | 87, 83, 85 |

**Waiting for a core.** Most turns of over 3 ms had used under 2 ms of CPU, and many lost the time inside
`sendmmsg`, which does not sleep. They last 3 or 4 ms, as a scheduler's slice does. The trace had under ten
entries at 300,000 a second and in `peak-loss`, and 90 to 440 at higher rates, where the generator keeps
sixteen cores busy rather than ten or twelve. Most of the leader's backlogs began with such turns. A higher priority for replicas,
or cores of their own, has not been tried.

## Tried and dropped, or only reasoned about

- `IORING_SETUP_COOP_TASKRUN`, to spare the thread an interrupt for each write: p99 2.5, 2.5 and 3.9 ms,
  against 2.2 and 2.4 without.
- Link-time optimization: 3% fewer instructions in the benchmark with `-O2`, and 9% with `-O3`. Not worth
  the slower builds.
- Threads for a replica's sockets and sealing were not built. By the profile they could take a third of
  the work, at the price of two more hand-overs for each request, and of cores that this machine lacks.

**Still too long:** on the quiet machine the longest batch of 32 acquires took 0.5 ms, and the longest
during a snapshot 1.1 ms, for causes that were not traced. On an idle cluster a tick that
calls thousands of waiters takes 9 ms ([restart-speed.md](restart-speed.md)).
