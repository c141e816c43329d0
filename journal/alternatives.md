# How the alternatives were measured

Each rival design was built behind an environment variable, so that one program could run them all.
They are in the history only: check out `bedb57d`, `make`, and run for instance
`ALT_PARITY=1 build/tidelock bench bench/workloads/gap-storm.toml`. Its base is `aa16273`.

The verdicts are in [direct-replies.md](direct-replies.md), [gap-repair.md](gap-repair.md),
[no-op-storm.md](no-op-storm.md), [vote-before-sync.md](vote-before-sync.md),
[io-uring-and-offload.md](io-uring-and-offload.md) and [doors-linger-multicast.md](doors-linger-multicast.md).

All ran interleaved with the default, on a virtual machine with 32 cores and nothing
else on it, over loopback. Runs were cut to 2 s of warm-up and 3 s measured. There are only
one or two of each. Every run is reported but the first, which was to be discarded. The
checker found no violation in any, and every operation completed unless it says otherwise.

**The noise is larger than most differences.** These are the default's four runs of `peak-loss.toml`:

| p50 ms | p99 ms | p99.9 ms | datagrams an operation | server CPU us an operation | generator late, p99 ms |
|---|---|---|---|---|---|
| 1.25 | 43.4 | 52.4 | 1.11 | 44.7 | 4.0 |
| 1.16 | 6.0 | 13.8 | 1.07 | 43.9 | 0.08 |
| 1.30 | 22.5 | 28.8 | 1.16 | 44.2 | 2.1 |
| 1.11 | 3.2 | 9.8 | 1.05 | 43.0 | 0.06 |

In so short a run, one episode of 30 ms sets p99. In the two worst the load generator itself ran
late; we did not find out why. So only a difference in p50, or a collapse, proves anything here.
CPU time includes the spinning of idle threads, and so hides small savings.
