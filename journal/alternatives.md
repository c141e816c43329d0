# The designs that lost

They are in the history only. Most were built behind an environment variable, so that one program could run
them all: check out `bedb57d`, `make`, and run for instance
`ALT_PARITY=1 build/tidelock bench bench/workloads/gap-storm.toml`. Its base is `aa16273`.

| in `bedb57d` | added by | verdict |
|---|---|---|
| replies straight from the replicas | `1844494` | [direct-replies](direct-replies.md) |
| copies of stamps; parity; stop-and-wait | `43ed966`; `5c00d41`; `c4ef8c4` | [gap-repair](gap-repair.md) |
| stamps that are lost for good | `8aeec35` | [no-op-storm](no-op-storm.md) |
| voting before the sync | `34c987f` | [vote-before-sync](vote-before-sync.md) |
| io_uring in the doors; no offload | `bedb57d`; `f37726c` | [io-uring-and-offload](io-uring-and-offload.md) |
| other numbers of doors, other lingers, multicast | `130e4e4` | [doors-linger-multicast](doors-linger-multicast.md) |

| elsewhere | commit | verdict |
|---|---|---|
| flow control without batches or urgency; other deferrals, retries and windows | `85b41b8` | [flow-control](flow-control.md) |
| admitting a replica by one log entry (models only) | `e4998e5` | [admission-entry](admission-entry.md) |
| fixed windows, clients' own estimates, refusing late work | `e542b02` | [frontends](frontends.md) |
| deputies, with the model of narrow networks | `46f4f27` | [retry-storm](retry-storm.md) |
| B-trees of names and timers | `302017c` | [lease-tables](lease-tables.md) |
| naps and spins for each kind of thread | `11e1225` | [latency](latency.md) |
| io_uring in the load generator | `4cf05ae` | [load-generator](load-generator.md) |
| a deputy that holds retries back; firmer refusals | `5c22cd7`; `ea17cdf` | [separate-machines](separate-machines.md) |
| more cautious clients, deeper queues at the doors, shorter slices for replicas | `aa2476c` | [overload](overload.md) |

Where a file of this journal names no commit for an option that it measured, do not expect to find one: most
were scratch builds.

## The method, and the noise

This is for those in `bedb57d`. All ran interleaved with the default, on a virtual machine with 32 cores and
nothing else on it, over loopback. Runs were cut to 2 s of warm-up and 3 s measured. There are only one or two
of each. Every run is reported but the first, which was to be discarded. The checker found no violation in any,
and every operation completed unless it says otherwise.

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
