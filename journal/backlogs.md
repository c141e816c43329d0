# A backlog stays in its client, and leaves at a bounded pace

**The problem.** After [the first rules for overload](overload-ends-by-itself.md), fresh calls stayed slow for seconds after an outage, and `region-burst`, `region-herd` and `region-zone` left
[0.85 to 6.9% of their calls unfinished](scorecard-after-overload.md). The rules that came of this are [9, 13 and 14](../docs/internals/protocol.md#retries-and-overload).

**Method.** Temporary counters in the client library gave the new calls, copies, searches, turns and timeouts of each 250 ms. `/proc` gave each thread's CPU and its waits for a core.
Each figure is one run on 32 virtual cores. *Quiet* runs had a machine to themselves, and *busy* ones shared a few cores and the disk. No run had a violation or lost a lease.
The workloads were shortened: `outage` and `narrow-outage` with an outage of 5 s and 4 or 7 s after it; `region-burst` to 14 s, `region-zone` to 30 s and `region-herd` to 28 s, with warm-ups of 10, 10 and 25 s.
So their percentages are up to three times those of whole runs. The busy runs of outages came before the cheaper generator, acquires and expiries, which the others include unless they say so.

## An outage drew the backlog out of the clients

A client has one batch out. But a renewal that fell due became urgent and so left its batch, and the next batch went out, during the outage.
After 5 s the frontends held about 330,000 calls, which drew 1.5 million copies a second, and which no rule could any longer put behind fresh calls.
A promoted request now stays in its batch. That leaves about 60,000 calls and 0.3 million copies.

## Four stale requests for each answer was no limit

Each of those four has an answer too. So a fleet that heard that the crowd had gone sent all of its backlog within a few round trips, and made the next crowd.

| after an outage of 5 s | machine | normal after | never completed | |
|---|---|---|---|---|
| before | busy; quiet | over 4 s; 1.4 s | 4.0%; 1.0% | |
| promoted requests stay in their batch; after `Crowded`, a random rest of up to 0.5 s; then four for each answer | busy | 1.4 s | 5.8% | |
| the same, with 1 s and sixteen | busy | 1.9 s | 8.2% | |
| **steps of 200 ms, each for 312 ms of the backlog** | busy; quiet | over 4 s; **0.9 s** | 6.8%; 4.4% | The busy run was disturbed: the run after it was slow before its fault. |
| stale requests ride only in fresh calls' datagrams | | | | Only reasoned about. A client with no fresh calls would need a second rule. |

The quiet run's p99 was 9 ms in the second second, at 560,000 calls a second. The generator was 276 ms late in the first.
After an outage of 3 s, two quiet runs were normal in 0.3 s, but for one later window each, and completed every call.
After one of 40 s, a busy run took **3.3 s,** though its p50 was 5 ms from 0.5 s on. Its p99 was 19 to 50 ms at 500,000 calls a second.
A busy `blackout` was normal 0.9 s after its replicas had replayed their logs, which took 2.2 s.

**The price:** more calls time out if an outage lasts about all of `retry_for`. A call that has left gets 2.5 s more, and far fewer now leave. They end as not executed.

`narrow-outage` has a quarter to spare, which is less than the steps take, so `Crowded` still steers it. In quiet runs, its p50 fell below 50 ms after 1.5 s, against 2.5 s.
Its p99 stayed over 20 ms until the backlog had timed out, after 5 s, as before. 12.7% never completed, against 8.4%.
Busy runs with the first option and with steps left 12.6% and 14.9%.

## On a shared connection, a client's backlog went with its fresh call

Turns were for clients. So the capacity went to whichever client had a new request, for all of its requests, while the oldest requests of the others timed out.
Now a client's waiting requests become stale when it steps aside, and go in the order of their deadlines.

| `region-burst` | never completed | slow, with the burst's 5 s |
|---|---|---|
| before, quiet | 116,516 | 12.1 s |
| after, quiet | 7 | 11.5 s |
| after, busy | 0 | 5.7 s |

The slow time follows the machine's speed. The quiet machine completed 1.4 million operations a second in the burst, with 2 to 4 cores idle, and the other 1.8 million.

**A wrong guess.** Requests with 2.5 s left could at first fill the window. In the simulator, fresh calls then took 53 ms beside a backlog that was in no danger. They take 14 ms now that the limit is 1.25 s,
and that the backlog's share is counted in calls and not in turns.

**The generator kept a backlog going.** An operation that waits is out of the cache at its turn and at its answer. In a collapsed `region` one cost a worker 12.7 us, and the workers were full while no server was.
The line now prefetches its next clients. That was not timed by itself.

## `region-herd` lacked only execution

Its unfinished calls were acquires that timed out in their clients, unsent: 1.26 million in one run. The leader's execution thread was 90 to 99% busy at 220,000 acquires a second beside the expiries, and nothing else was full.
With cheaper acquires and expiries it runs 450,000 to 850,000 calls a second. A busy run was then slow for 4.8 s, against 10.3. Its 1,883 unfinished calls (0.02%) ended as unknown, as do those of clients that are killed.

## `region-zone` drains, and still misses

A busy run completed all but 0.01%, and was slow for 8.0 s, and one at 0.6 of the rate, with the old generator and execution, for 7.3 s. So the rate matters little.

| slow, s | why |
|---|---|
| 1.9 | A runner calls once a second, and finds its proxy dead only then, which takes 55 ms. Such calls are 4.6% at first, and need 1.5 s to fall below 1%. |
| 2.7 | 300,000 clients return. Each first call has two round trips, to register and to acquire, while the round trip is 10 to 28 ms. |
| 2.9 | Two replicas catch up, from donors whose votes every call needs, on the same cores and disk. The donors' loops stalled for 20 to 45 ms in most seconds, which was not traced. |
| 0.5 | The deposed leader rebuilds its state, and the disk stalls for 50 ms. |

The clients' return to the zone's proxies drew no hello and no search, so it needs no jitter.

**A queue for laggards' requests showed no gain.** Both laggards ask the same donor. In `bc48bfa4` a donor answers them between its turns, for at most half of its time. That commit's unit test does not compile.
The runs cannot rank the two, and catching up may be slower with it, so it was taken back. The quiet runs were 26 s long, after a warm-up of 7 s.

| machine | without: slow, s; steal, %; caught up, s; never completed | with |
|---|---|---|
| busy | 8.0; 0.2; 11.2; 0.01% | 12.7; 1.2; 14.3; 0.01%, with syncs of 40 to 75 ms |
| quiet | 26.0; **12**; 14.8; 0.03% | 8.1; 0.04; 13.4; 0.02% |
| quiet | 26.0; **15**; 15.0; 0.5% | 13.3; 1.2; 15.1; 0.6%, which ended as unknown and were not traced |

## Not changed

- **Cold connects.** X25519 takes 31 us of OpenSSL's 35, and a client needs it twice. Six proxies welcome 60,000 clients a second, by their limit, which by calculation explains most of the 18.7 s. A higher limit would take the holders' half of the thread.
- **`overload`** has 3.2 datagrams an operation in its worst 100 ms, before and after. The generator is at least 245 ms late as a burst ends, so the burst's datagrams probably count against the calm's operations.
