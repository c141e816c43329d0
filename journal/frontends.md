# Frontends: put the retry loop where the information is

**The problem.** On separate machines a pause of 30 ms made the clients send 4.4 times their load for seconds,
and running holders lost their leases. Each of 30,400 clients guessed the service's state from its own eight
samples a second. After one retry in vain it sent to every sequencer, and nothing on the way dropped the copies.
[docs/frontends.md](../docs/internals/frontends.md) describes the design that replaced this.
[retry-storm](retry-storm.md) shows the old design failing on one machine, and
[frontends-on-separate-machines](frontends-on-separate-machines.md) has the runs on virtual machines.

Figures here are from one machine of 32 virtual cores, unless they say "VMs". The host was often noisy, and
**a figure is one run unless several are listed**. No run had a violation.

## The choice

| option | | |
|---|---|---|
| Tune the clients' timeouts | Quick retries win p99 under loss, and multiply the load in a pause. No one value does both. | measured before ([separate-machines](separate-machines.md)) |
| More sequencers as deputies | Every client still takes part in a failover, and a server still handles a datagram for each call. | collapsed at the peak (`46f4f27`) |
| A frontend that owns each call | It sees thousands of answers a second, so it knows whether a call is lost or slow. It absorbs copies, and fills datagrams. | kept (`d4352bd`) |

`narrow-peak` went from 74% completed and 336 leases lost, to all completed with a p99 of 10 and 17 ms. On VMs
the first version carried 250,000 a second with a p99 of 14 ms and 1.06 datagrams an operation.

## The rivals

Commit `e542b02` has a switch for each rival, and `6247c5a` removed the switches. All rows are from VMs, with one or two runs each.

| question | results | kept |
|---|---|---|
| Fixed windows or granted credits? | In one site a fixed window won a burst (worst p99 0.4 to 0.5 s, against 0.65 to 0.93), but only because it was larger. Across sites it stayed slow for 1.6 to 2.8 s after the burst, against 0.7 to 1.2. | granted, and larger |
| Does the client estimate its timeout, or does the frontend advise it? | In pauses, advice gave at most 1.33 datagrams an operation, and estimates 2.0. **In bursts estimates won**: 1.4 against 1.62. | advice, because the pause is what started storms |
| Refuse late work, or serve it? | A refused call comes back, so refusing gave a worst p99 of 1.8 to 2.4 s in a burst, and serving 0.65 to 0.93 s. | serve; refuse only when memory is full or a connection's queue is 2 s old |
| Linger longer, or retry sooner? | No gain beyond the noise. | neither |

## The window took five designs

We expected a constant to do. But two needs pull in opposite directions. Under loss, or on a busy machine, round trips are many times
the least, and a small window limits throughput. Behind a narrow network, a large window overflows the
sequencer's network queue, which drops stamps, and repairs then lengthen the round trips further.

| window, as time at the granted rate | commit | what happened |
|---|---|---|
| least round trip + 4 ms | `d4352bd` | Too small. One noisy `narrow-peak` left 8,000 operations incomplete, and on VMs 16 proxies did not carry 500,000 a second with no thread over 60% busy. |
| the same, plus a third of the excess of the usual round trip | `e5712d3` | 16 proxies carried 500,000. A burst still had a p99 of about 1 s. |
| three least round trips + 4 ms + a third of the excess | `7da7828` | On VMs a burst's p99 fell to 367 ms. |
| additive increase, and decrease when the sequencer reports loss | not committed | Dropped after a short trial, of which we kept no figures. |
| slack that grows while calls wait, and halves when heartbeats are late | `a16972f` | Heartbeats pass the sequencer's network queue and not the replicas, so they tell the two cases apart. But a descheduled VM delays them too: on noisier hosts p99 was 36 ms, with one needless failover. |
| the same, but only after three late periods in a row | kept | See the results below. |

None of these shrank behind disks that take a second for each write. The sequencer's queue then held 20 s of work, and a
newcomer's calls took over a minute (seed 4831). So an answer that took over 4 s now starts the window again from 16 units.

## Overload lost leases, until renewals shed their own excess

Versions between `d4352bd` and `a16972f` lost live leases in bursts: 10 and 2 in `narrow-burst`, and 2 in `overload`.
Priority for renewals was not enough, because in a burst most of the load *is* renewals. A holder's newest renewal
waited behind its older ones, and belief counts from when a renewal was first sent.

- A client now keeps one renewal of a lease in flight while the advice is long. Later renewals share the next request.
- Renewals get seven eighths of the window once they wait, and half otherwise, so other calls never starve.
- Equal turns starved the schedulers, which ask six times as much as a runner. A host whose calls are a second late gets longer turns.

Deferring every waiting call without limit (`ee5d060`) was a mistake: one run sent 13 million deferrals, which were a storm of their own.

## A flood

With one runner flooding, the others' p99 was 515 ms at first. We guessed that the queues were unfair. They were fair, but the
flood's waiting time went into the advice that all clients got, so a lost datagram was retried half a second
late. Advice now counts only short queues, plus the connection's own wait (38 ms). A host beyond its share now forwards only while
the sequencer has no queue (14 ms).

## Other wrong guesses

- Returning to an unreachable frontend after 1 s, and not 5 s, looked harmless. But each return costs three datagrams, and the simulated fleet's
  load rose by a sixth. `cdb8d7f` reverted it.
- At `d4352bd`, 5% of the clients on one machine strayed to the standby's frontends, and `peak-loss` had a p99.9 of 21 ms.
- [frontend-testing](frontend-testing.md) lists what the simulator found.

## Results on one machine

Three runs of each at `a396ee3`, with fresh seeds. No run had a violation, a lost live lease or a lapsed belief.

| workload | target | results | |
|---|---|---|---|
| `peak-loss` | p99 no worse than at `8b8e83c`, in alternation | **18.6, 11.0, 20.6 ms, against 3.5, 2.4, 2.6**; 46 to 56 us of CPU an operation, against 40 | **missed** |
| `narrow-peak` | all completed; p99 at most 3 times p50; 1.1 datagrams | p50 4.4, 4.5, 4.1 and p99 10.9, 14.4, 9.6 ms; 1.02 to 1.03 datagrams | met, but for one ratio of 3.2 |
| `narrow-faults` | all completed; recovered in 500 ms; 1.5 datagrams at worst | all completed; `recovery_ms` over 12,000; 1.9, 1.6, 1.8 datagrams. Each pause was slow for at most 0.4 s, but other slow stretches followed | **missed** |
| `narrow-burst` | all completed; 1.5 datagrams at worst | 4, 0 and 0 not completed; slow for 2 to 2.6 s after the burst; 1.6, 1.7, 1.6 datagrams | **missed** |
| `overload` | normal within 2 s | 4,539, 4,120 and 23 not completed; slow for 0.5 to 0.7 s after the first burst, and 4 to 5.7 s after the second | **missed** |
| `freezes` | recovered in 500 ms | stall 57, 54, 51 ms; `recovery_ms` 6,300, 3,300, 6,300 | **missed** |
| `flood` | p99 within twice the usual | 22, 33, 15 ms | **missed**, against a usual 2.7 ms |

**The regression in `peak-loss` is open.** A single run at `a16972f` had a p99 of 2.8 ms, so we suspected a later commit. That was
wrong. In alternation, `a16972f` had 4.8 and 12.5 ms, `a7e0cec` 9.2 and 12.9, and `cf5c57f` 6.9 and 5.3. Two runs of `cf5c57f` on
another machine, just after heavy builds, had 41 and 15. The p50 is nearly unchanged. The tail comes from three to eight stretches in each run, of 0.1 to 0.4 s.
There are two leads, neither tested:

- Clients stray to the standby's frontends. In two of those eight runs, five or six of those threads were spinning when we sampled them.
- A stretch lasts far longer than the longest stall, which is mostly under 8 ms. Perhaps retries or a small window prolong each hiccup.

`crashes` ran once, at an earlier commit: a stall of 9 ms, and recovered in 100 ms. We suspect that answers turn slow after a
server returns because its catch-up is not paced. We did not confirm that.
