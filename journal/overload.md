# Overload: wait at the client, and share datagrams

**The problem.** On a quiet 32-core machine `overload.toml` collapsed: 6.8 datagrams an operation, a
generator 34 s late, 5.6 million operations never completed and 8,186 leases lost. `shared-sockets.toml`
did not end in 150 s. The first also reported 440 violations; see [bugs-found.md](bugs-found.md#by-the-bench).

**Every figure below is one run on a machine with a load average of 25 to 100.** They show what
collapses and what does not. They do not show that the overload targets are met, nor what a group can do.

## What fed on itself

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

## Wrong guesses

- **A sliding window.** The first window let no call leave while one 2,048 calls older was unanswered.
  Under overload a dropped call waits up to half a second for its retry, and held up all the rest. With
  400,000 a second offered on shared sockets, 10% completed. Counting the calls that are out, all did,
  at a p99 of 3.9 s.
- **A sequencer too busy to speak.** Overloaded runs change sessions a few times, after 50 ms of silence.
  But of 20 turns of its core that took over 15 ms, none had used over 4 ms of CPU: it was not being run.

## What remains

- In the quarter-size run, some tenths of a second completed a third less than the normal rate, and p99
  was still 0.5 s two seconds after a burst. It was 0.2 to 0.4 s before the bursts too.
- Two million a second is beyond one group here. Each replica's one thread was saturated, by the lease
  machine above all, at about 300,000 a second of a cold workload that is rich in acquires.
- A backlog of over 5 s slows its own service: a write that times out unsent still costs a `Resolve`.
