# How the journal reaches the disk

Every request waits for the journal's sync, so we tried the ways of doing one. Five journals shared
one virtual ext4 disk. Each was fed 1,360 bytes every 80 us (17 MB/s), and we timed each arrival
until its event loop saw it synced. All writes were `O_DIRECT | O_DSYNC`. Runs were 2.5 s, taken in
turn, on a machine that was busy with other work: trust the medians, and not the tails.

| four runs each, load average 0 to 6 | p50 ms | p99 ms |
|---|---|---|
| thread, one write in flight, each starting a new page | 0.59 to 0.76 | 1.1 to 1.7 |
| the same, frames packed and the last page written again | 0.60 to 0.78 | 1.2 to 1.6 |
| threads, two in flight | 0.81 to 1.01 | 1.6 to 2.2 |
| io_uring, one in flight | 0.39 to 0.56 | 0.8 to 15 |
| io_uring, two in flight | 0.41 to 0.62 | 0.9 to 16 |

| three runs each, load average 12, packed | p50 ms | p99 ms | to submit, us |
|---|---|---|---|
| thread | 0.76 to 0.81 | 2.2 to 3.4 | 14 |
| io_uring | 0.52 to 0.55 | 1.2 to 2.3 | 21 |
| kernel AIO | 0.53 to 0.54 | 1.3 to 7.5 | 18 |
| kernel AIO with `RWF_NOWAIT` | 0.46 to 0.47 | 1.1 to 1.2 | 17 |
| kernel AIO submitted by a thread | 0.55 to 0.61 | 1.3 to 2.0 | 13 |

**One write in flight.** A second only adds flushes to a disk that does them one at a time. With one,
only the last frame can be torn, which makes recovery simple.

**Packed frames** cost nothing measurable. Without them, a replica at 2,000 requests a second would
use 8 MB of journal a second for a quarter of a megabyte of log (by arithmetic).

**io_uring, with a thread for what it cannot do** (new files, large writes, sandboxes that forbid
it). We had expected a thread to be as good, and built that first. It is half as slow again. Letting
it spin before it sleeps helped little or not at all (0.69 to 1.16 ms against 0.69 to 1.52 in seven
pairs), so the cost is probably in waking it between the write and the flush. The device's counters
showed the same 0.75 flushes for each write either way, so the ring is not skipping any.

**Not AIO,** though it was the quickest and containers allow it. A killed process that has an AIO
context closes its sockets late, and peers use that closing to notice a crash early. From `SIGKILL`
until a descriptor closed, five times each:

| process | no context | AIO | io_uring |
|---|---|---|---|
| 20 MB | 3 to 4 ms | 44 to 130 ms | 3 to 4 ms |
| 600 MB | 93 to 111 ms | 125 to 159 ms | 72 to 78 ms |

A ring is torn down after its process has gone, so it holds the directory's lock until then, and a
restarted replica waits for that lock: 48 ms at the median and 120 ms at most, over 100 kills in
mid-write, each of which came back verified with every synced entry.

**The price.** The replica's own thread now enters the file system. `Journal::write` took about 30 us
at the median and 0.1 ms at p99 in the quietest runs, and 60 us and 1 ms in the busiest. By reasoning,
ext4 can hold it there while it commits the file's modification time, so a hung disk may freeze a
replica and not merely silence its votes.
