# Overload: wait at the client, and share datagrams

**The problem.** On a quiet 32-core machine `overload.toml` collapsed: 6.8 datagrams an operation, a
generator 34 s late, 5.6 million operations never completed and 8,186 leases lost. `shared-sockets.toml`
did not end in 150 s. The first also reported 440 violations; see [bugs-found.md](bugs-found.md#by-the-bench).

There were two rounds of work. **Every figure of the first is one run on a machine with a load average of 25 to 100.** They show what
collapses and what does not. They do not show that the overload targets are met, nor what a group can do.

## The first round: what fed on itself

| cause | change |
|---|---|
| Each overdue call was retried on its own timer, in its own datagram. Refusing a datagram costs a door about as much as serving it, so only the client can help. | A connection whose oldest call has waited over 16 ms sends in rounds, a sixth of the excess apart. New calls and retries share them. |
| A shared socket sent all of its calls, and scanned them all at each retry. | At most 1,024 calls are out on a connection. |
| With the result table full, each write that was put off came back every 10 ms. | It comes back when it is the client's oldest, which always has room. The Go and Python clients still use 10 ms. |
| The bench's recorder searched all pending calls for each `Resolve`. Found by reading. | It is told when a call is cancelled. |
| The leader was seen 3,300 slots behind the stamps, where nothing drops copies. | 1,024 stamps in flight, not 4,096. Reasoned; 512 with half the queue measured no better than 4,096. |
| Renewals waited like everything else. | Past half full, the sequencer's queue takes only renewals, confirmations and releases, and each connection's one reserved place. The order stays first come, first served. |

| run | before | after |
|---|---|---|
| A quarter of `overload.toml` in 10 s, 15 cores: completed of 1.41 million | all but 18,532 | all but 1 |
| its datagrams an operation | 2.79 | 0.76 |
| its p99; the generator's lateness at p99 | 8.4 s; 3.0 s | 2.2 s; 0.2 s |
| 15,000 a second with a burst and pauses, a result table of 1,500: completed | 29% | 100% |
| its p99; leases lost | 20 s; 196 | 75 ms; 0 |

The generator's loop did not change. It already read answers between every 64 arrivals; the retries
were what made it late.

### Wrong guesses

- **A sliding window.** The first window let no call leave while one 2,048 calls older was unanswered.
  Under overload a dropped call waits up to half a second for its retry, and held up all the rest. With
  400,000 a second offered on shared sockets, 10% completed. Counting the calls that are out, all did,
  at a p99 of 3.9 s.
- **A sequencer too busy to speak.** Overloaded runs change sessions a few times, after 50 ms of silence.
  But of 20 turns of its core that took over 15 ms, none had used over 4 ms of CPU: it was not being run.

## The second round: keep the backlog at the client

That was not enough. At full size 45% completed and 130 live leases were lost, and on separate machines
the network stayed full for good. The cause was the same in both: **what clients sent grew with their
backlog.** Real runs are slow and noisy, so the choices were made in a model: the real client code, 100
clients, and one queue scaled to match. The model went with the retry policy that it tested.

| in the model, at six times the load for 2 s | the old client | the new, at `ba1be67` |
|---|---|---|
| a network queue 3 s deep | 87% completed; never drained | 99.9%; drained in about 5 s, but relapses |
| a door's queue, 17 ms deep | all; normal within 1 s | the same |
| replicas that can do 600,000 a second | 77%; never drained | all; normal 4 s later |

| what was kept | why |
|---|---|
| While congested, a client has only 16 requests out, and a quarter of its backlog. | The rest cost nothing to keep, and time out as "not executed" without a `Resolve`. A fixed window would starve a busy scheduler. |
| Urgent requests go first, at the client and at the sequencer. Others get an eighth of the stamps. | Refusing the others sooner, as before, left renewals at the back of a long queue. |
| Renewals of one lease that wait together share a request. | The backlog of renewals is then bounded by the number of leases. **Under overload, operations completed therefore exceed requests executed.** |
| A request that had to wait gets half of `retry_for` from when it is sent. | Behind a backlog of 5 s, every write was being resolved as soon as it was sent. |
| The sequencer knows every queued request, in a set and not a cache. | With 250,000 queued, the cache forgot many. Operations not completed fell from 101,000 to 10,000, one run each. |
| Longer back-off, and a new sequencer that announces itself. | See [client-retries.md](client-retries.md). |
| A door does not repeat an answer for a retry that was already in its socket. | Reasoned: it made a door that was behind fall further behind. |

| `overload.toml` | not completed | live leases lost |
|---|---|---|
| before (contended) | 55% | 130 |
| the window and the order alone, with [the slower replica](replica-cost.md) (contended) | 25% | 61 |
| with shared renewals and the faster replica | 0.6%, 1.1% | 0 |
| at the end; then twice contended | none; 3%, 4% | 0 |

### What lost

All are switches in `aa2476c`. Each figure is a p99 in ms, from a run of 3 to 5 s.

| | twice the peak | `peak-loss` |
|---|---|---|
| **as kept** | 131, 361, 645 | 2.1, 2.4, 2.7, 3.1, 3.8 |
| caution after an answer 2 delays late, not 4 | 139 | 2.3, 2.5, 3.3 |
| that, and caution that fades instead of ending | 84, 117; fading slower, 256 | 2.4, 2.5, 2.6, 2.6, 6.8 |
| that, and six times the queue at the doors | 113 | 3.9 |
| replicas ask the kernel for slices of 100 us | | 2.4, 2.4, 2.5 |

Fading caution looked better at twice the peak, but still missed 50 ms, did nothing for `overload.toml`, and
had the worst run of the main number. It was a close call on few runs.

### What remains

- The backlog is delayed, not shed, so a burst of six times takes 5 s to drain. Refusing what has waited a
  second might meet the target of 2 s, by failing requests that can be served. It was not built.
- A queue in the network is slow to learn of: each copy from 30,000 clients adds 0.4 s to it, and four have
  left before the first answer. Above half its capacity, the model relapses by itself, as
  [real machines do](separate-machines.md).
- In the model, six seconds at three times what a short queue can take starve a few calls for 5 s, with 4 of
  30 seeds. The test has a fixed seed, which is not among them.
