# Clocks that NTP does not slew

**The problem.** Lease time ran on `CLOCK_MONOTONIC` and beliefs on `CLOCK_BOOTTIME`. Neither jumps, but
an NTP daemon slews both: chrony corrects an offset of under a second by running them 8.33% fast or
slow. A belief's margin is 1%, so a wrong date at boot was enough for two believers. The tests had made
the date jump, and had kept every clock's rate within the documented bound.

| option | |
|---|---|
| A margin of 20% | Takes a fifth of every TTL, all the time. |
| Tell operators to lower `maxslewrate` | Safety would rest on a file on each of 30,000 machines. |
| `CLOCK_MONOTONIC_RAW` alone | Right for lease time. For a belief it misses a suspension. |
| A belief ends when either the raw clock or `CLOCK_BOOTTIME` says so | Wrong when both happen: a slow slew hides a short suspension from `CLOCK_BOOTTIME`, and the raw clock never sees it. |
| **Raw, plus `CLOCK_BOOTTIME - CLOCK_MONOTONIC`** | Those two are slewed alike, so their difference is the time suspended. It is one number, the same in every process. |

The sum takes three readings, and a pause between them would be measured with the slew. A fourth
reading detects a pause of over 1 ms, and then all are read again.

The kernel has no timers on the raw clock. Those that matter, in the C++ library and in `tidelock run`,
are set on `CLOCK_BOOTTIME`, an eighth of the wait early. Go and Python read the clock every 100 ms.

**With the real chronyd** (Debian 12's 4.3, its packaged configuration plus one local server), on three
virtual machines: five replicas and the standby on one, the sequencer on one, and the clients on one.
The date was put 0.8 s off, and then chronyd started. The old code (8b8e83c) and the new ran side by side
through the same slew, each with the C++, Go and Python [contenders](../tests/clients/contest.cc), whose
TTL is 300 ms. Each row is one run of 35 s.

| chronyd on | measured rate | old: overlaps, of beliefs | longest | new |
|---|---|---|---|---|
| no machine | | 0 of 1,519 | | 0 of 1,519 |
| the clients' | 0.9167 for 9 s | **89** of 1,476 | 17.5 ms | **0** of 1,501 |
| the sequencer's | 1.0833 for 10 s | **26** of 1,527 | 13.1 ms | **0** of 1,534 |

All three languages overlapped in the old code. The old replicas also replaced the slewed sequencer,
and the new had no cause to. A real suspension was not tried; `Clocks.*` fakes one, with a slew.
