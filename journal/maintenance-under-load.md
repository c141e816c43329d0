# What handovers, backups and replacements cost

Every figure is from one run on a busy 32-core machine, with all replicas on one disk. None is at the peak
rate; [targets.md](targets.md) has a rolling restart that is.

**Handover** needed no new election rule. A leader that resigns already says so, and its followers
elect at once. A sequencer sends `SessionEnding`, which makes the leader treat it as failed while it
still stamps; then it lingers for one timeout, so that its refusals send clients to its successor.

`rolling-restart.toml` at a fifth of the peak (50,000 a second, 1% loss, a million leases), with two
SIGTERMs each to the leader and the sequencer: all 1,007,268 operations completed, the longest stall
was 11.9 ms, and the slowest operation took 68 ms. The bench's "recovered in" was 0 ms for the leader
and 300 ms for the sequencer, whose clients each find the new one only at their next call.

**A backup** of a million leases (77 MiB) took 9.5 s: 2 for the snapshot, 4 to copy and 3 to check.
**A replacement** of that state took 6.8 s.

Three runs did a backup, a handover and a replacement under the bench:

| load | result |
|---|---|
| 50,000 a second | Sampled every 0.8 s, p99 stayed under 13 ms through all three. Two seconds after the last, latency rose to seconds and stayed there; 42 leases lapsed. The load generator itself ran 1.2 s late. |
| 50,000 a second | Overloaded from the first moment, with 60 to 165 threads ready to run. It shows nothing. |
| 10,000 a second | All 352,145 completed. Around the newcomer's admission there was a stall of 91 ms, and half a second of latencies up to 228 ms. |

No run broke a promise. We take the first run's collapse for a lack of processors, and the stall in the
third for the newcomer writing its log to the disk that all share. Neither is shown: both need a
run on quiet, separate machines.
