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

**Evidence that it can fail.** Unit tests doctor a history for each kind of violation. Two of the
deliberate bugs were also run through `tests/processes/every-fault.toml`, once each:

| bug | result |
|---|---|
| `belief-after-release` | 1,813 overlapping beliefs, exit code 1 |
| `confirm-keeps-deadline` | **not caught**. A real waiter confirms within milliseconds, so its lease is only that much short, and a request would have to fall into that gap. This one is for the simulator |
