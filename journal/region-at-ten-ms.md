# `region` at 10 ms

**The problem.** At f1f8f141 `region` kept 27 of 32 cores busy. In a profile, each replica's loop waited for a core 31% of the time, and the sequencers' main threads for as long as one whole core.

The workers now have ten cores to themselves. In one run of 15 s with a million preloaded leases, the generator then took 5.9 us an operation, a third of the machine was idle, and the loops waited 3% of the time.
