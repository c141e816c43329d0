# Checking millions of answers

**The problem.** A run at the peak leaves six million records, and every answer is to be checked. A
search for a linearization was ruled out by reasoning, not tried: hot names have long chains of
overlapping requests, and expiry is a step that no client sees.

**What it does instead.** Tokens give the order of a name's grants. For each lease it gathers the
latest moment at which it was certainly alive, and the earliest by which it had certainly ended. Most
violations are the first coming after the second, and the two witnesses say which promise broke.
Names are independent, so they are checked in parallel. Lease time may pause, so a TTL proves only
that a lease is alive, never that it has ended: a lease that expires late is no violation, and shows
only as expiry lag. Belief is what the library reported, not what the checker thinks it should be.

**Half an hour.** With every record in memory, the soak needed 50 GB. We reasoned about checking as the
run goes and forgetting old leases, but each rule would then need its own argument for what may be
forgotten, and the checker would compete with the servers for cores. Instead the records are sorted onto
shelves in a file, by name, and the same rules read a few shelves at a time. Both runs below were on a
busy machine:

| | records | file | memory | check |
|---|---|---|---|---|
| 8 minutes of `soak.toml` on shared sockets, which ran late | 43 million | 2.4 GB | parent 52 to 60 MB, each worker 150 to 158 | 57 s, 2.6 GB |
| one 30 s recording, repeated 242 times; the file in memory | 459 million | 22.5 GB | | 91 s, 1.7 GB |

The first run's check was that large because it counted latencies by the microsecond, and they spread over
two minutes. They are now rounded to five digits. The second reported 3,000 violations for each repetition,
in the examples shown rightly: it granted the 1,000 preloaded leases anew each time. One rule, for a client
refused by its own lease, searched all of a name's leases, and now searches only that client's.

**Evidence that it can fail.** Unit tests doctor a history for each kind of violation. Two of the
deliberate bugs were also run through `tests/processes/every-fault.toml`, once each:

| bug | result |
|---|---|
| `belief-after-release` | 1,813 overlapping beliefs, exit code 1 |
| `confirm-keeps-deadline` | **not caught**. A real waiter confirms within milliseconds, so its lease is only that much short, and a request would have to fall into that gap. This one is for the simulator |

## Several clocks

The load machines' clocks drifted 60 ms apart in an afternoon, and the operator had to guess a bound. Tokens could
give the offsets, but then the service under test would set the checker's clock. One measurement at the start would
miss the drift. So the merger samples each share's clock all through the run, over the TCP connection that later carries
the records. Saving shares to files went, since files have no such samples.
