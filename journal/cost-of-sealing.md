# What sealing and junk cost

At the full peak on a quiet machine, sealing was 7.9% of the servers' samples (one run; about 3.3 us an
operation; the total includes the doors' spinning, without which it would be nearer 10%). `junk.toml`
at the full peak completed every operation and lost no lease in two runs, with p99 of 43 and 48 ms on a
contended host.

The rest was measured while other work kept the 32 cores at a load average of 50 to 105, so
its latencies mean nothing.

## Sealing

`perf record -e cpu-clock` on the replicas and sequencers for 5 s, under `peak.toml` cut to a tenth
(3,040 clients, 100,000 leases, 25,000 operations a second); 8,106 samples, one run:

| | share of server CPU |
|---|---|
| libcrypto | 4.5% |
| `src/seal` itself | 3.4%, of which 2.3% is cache misses in `ConnectionTable::find` |
| **sealing** | **7.9%** |
| rights, quotas and rates (what was not inlined) | 0.3% |

The aim is under 10%. We expected a higher share at the peak, where batching lowers the kernel's cost for each
operation but not the [two AEAD calls](choice-of-aead.md) at the door (1.6 us together); without the spinning, it is.
The first thing to try is the connection table, whose 4 MiB of sets for each door is sized for the worst
case and so is mostly cold.

## Junk

`junk.toml`, with these changes:

| honest load | junk dropped a second | completed | live leases lost | load average |
|---|---|---|---|---|
| a tenth, as above | **100,142** | 250,752 of 250,752 | **0** | 53 |
| a tenth; one sending thread | 79,933 | 251,104 of 251,104 | 0 | 67 |
| a tenth; one sending thread | 71,200 | 247,923 of 249,362 | 0 | 105 |
| all clients and leases, 0.4 of the rate | 80,320 | 80% | 705 | 55 |
| the same, confined to 8 cores at raised priority | 63,343 | 30% | 4,478 | 90 |

No run had a violation. In the last two the load generator itself was 6 and 37 s late at the median, so
they mainly show a machine with no CPU left; but no run without junk was made beside them, so they do not
clear the junk either.

The junk took the servers from 68 to about 140 us for each honest operation, which is about 18 us for each
junk datagram on that machine. The profile puts under 3 us of it in sealing; most is the kernel, waking
a thread for each one. The first sender had one thread and quietly fell short of its rate, which only
the servers' own count of drops revealed. The bench now reports that count.
