# The retry storm, on one machine

**Problem.** The storm of [separate-machines](separate-machines.md) could be seen only on about 25 virtual
machines. On one machine loopback has no queue to fill, so no standard workload showed it, and no cure could
be compared with the design that it replaces.

**Result.** With the [`[network]` keys](../bench/workloads/README.md) `delay_ms` and
`server_datagrams_per_second`, the design with deputies collapses at the full rate. At 150,000 a second it holds
until a pause of 30 ms starts a storm of 14 s. Commit `46f4f27` has the model and that design.

## The model

| option | | |
|---|---|---|
| `tc` and a namespace for each server | It needs root, and shapes each direction apart, where the tunnel has one thread for both. | not built |
| One queue for both directions | A backlog of over 10 ms would drop everything that the server sends. The measured machines went on sending. | not built |
| Two queues that take turns on one budget, inside the server's socket code | `net/network_queue.h`. It works out afterwards when each datagram passed, so it needs no thread. | kept |

A datagram enters the model when a thread reads it, so a paused server's queue pauses too, as a paused
virtual machine's does.

## The runs

At `46f4f27`, on 32 virtual cores with nothing else running. **Each figure is one run.** That commit has no
proxies, so the workloads lost `proxies = 8` and the fault that isolates a proxy. The cluster was the best that the design
permits: four sequencers, each with two doors and a host address of its own. This went at the end of `on_one_machine()`:

```cpp
config.sequencers.clear();
for (int i = 1; i <= 4; ++i) {
  const auto host = net::Address::resolve(fmt::format("127.9.9.{}:7400", i));
  config.sequencers.push_back({host, host.with_port(7401)});
}
config.controllers = {{next_address(), {0, 1, 2, 3}}};
config.doors = 2;
```

The runs at 150,000 had `--rate-factor 0.6`, with the budget raised in the file so that it stayed 300,000.
No run had a violation.

| workload | a second | completed | p50 ms | p99 ms | worst datagrams an operation | live leases lost | beliefs lapsed | p99 over 50 ms |
|---|---|---|---|---|---|---|---|---|
| `narrow-peak` | 250,000 | 74% | 813 | 21,375 | 1.4 | 336 | 1,770 | throughout |
| `narrow-faults` | 250,000 | 54% | 7,444 | 48,101 | 1.1 | 4,460 | 5,687 | throughout |
| `narrow-burst` | 250,000 | 30% | 15,620 | 23,533 | 1.6 | 120 | 645 | throughout |
| `narrow-peak` | 150,000 | all | 4.0 | 15 | 1.7 | 0 | 91 | until 2.6 s |
| `narrow-faults` | 150,000 | all but 773 | 4.6 | 2,814 | **5.4** | 7 | 591 | until 1.2 s; **3.0 to 17.4**; 20.9 to 24.8; 32.9 to 38.0 |
| `narrow-burst` | 150,000 | 89% | 1,468 | 18,086 | 1.8 | 54 | 1,456 | throughout |
| control: `narrow-peak` with no budget | 250,000 | all | 16 | 177 | 2.9 | 0 | 0 | often |

- The fifth row is the storm as the separate machines showed it. The first pause, of 30 ms, is at 3 s; the
  next two, at 7 and 11 s, fall inside the storm. The leader is cut off at 21 s, and the sequencer at 33 s.
- The other rows never got over their cold start, or only just. All clients begin at one sequencer, whose
  queue fills before it has sent them to its deputies. So at the full rate the faults and the burst add nothing that can be told apart.
- **The model is harsher than the machines were.** Four sequencers there held 200,000 on a quiet day, and at
  250,000 nearly everything completed, with a p99 of 2 to 4 s. We did not find out why.
- `worst_datagrams_per_op` is low in a full collapse, because clients then hold most operations back. Read it
  together with `completed`.
- The machine's host was busy during the `narrow-peak` and `narrow-burst` runs, and took about one core in 30.
  The generator was over 100 ms late at p99 in the control and in the fifth row, and under 2.5 ms in the others. So
  the control's tail says little.

## What went wrong

The first runs had the four sequencers on one address. The configuration then takes them for one machine and
appoints no deputy, so those runs show one sequencer: 48% completed at 250,000, and at 100,000 a storm began by itself. Runs at a fifth of
the rate, on a shared machine, had the same mistake, and we dropped them.
