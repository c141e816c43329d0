# Credit for clients

An overloaded frontend ends each reply with a `Credit`: a **pace** between a connection's datagrams of ordinary calls, and a number of ordinary **calls** that it may have open.
[frontends.md](../docs/internals/frontends.md#overload) has the frontend's part, and rule 15 of the [protocol](../docs/internals/protocol.md#flow-control) the client's.

All runs here are of `region-sockets` on one machine of 32 cores, with 10 s of warm-up, 8 s measured, 200,000 leases preloaded and the disks in memory, unless they say otherwise. Each figure is one run.

## Whose loss it was

At 19f182bb the clients sent 2.3 datagrams for each operation and got 1.8. The frontends took 23.8 million calls, and had 102 million copies, 117 million deferrals and 6 million refusals.
Up to 4.1 million units waited in their backlogs, and the standby took 41% of the calls. The generator had 50% of the CPU and was 6 s late, the frontends 29%, and execution 11%.

So the loss is the protocol's, and both sides pay for it. It has three parts:

1. **Datagrams.** Each waiting connection sends five a second, and each new call has its own.
2. **Resolves.** A write gets its number as it leaves. If it then waits for seconds, it costs the group a request whether or not it runs, and a late grant costs a release too.
3. **The scheduler.** Under `sched_autogroup` each of the generator's 16 workers weighs as much as all the sequencer's threads. With a pace, the sequencer's loop ran 42% of the time and waited 54% for a core, while 14% of the machine was idle. This is the bench's, and is not changed.

**The roofline.** At 0.6 of the load, an operation cost the servers 29 µs and the generator 19, which fills 28 cores at 585,000 a second. That is the ceiling while each call has its own datagrams, and the full load is about 1.6 times as much.

## The options

| | completed, thousands a second | datagrams out; back | copies for a call | generator late at p99, s | sequencers replaced |
|---|---|---|---|---|---|
| 19f182bb | 419 | 2.28; 1.78 | 4.3 | 5.9 | 1 or more |
| a pace alone | 346 | 0.85; 0.91 | 1.1 | 0.7 | 0 |
| and each client also paces by four times its round trip beyond 20 ms | 460 | 0.90; 0.98 | 1.0 | 1.1 | 0 |
| **a pace and a number of calls** | 613 | 0.72; 0.92 | 0.8 | 0.08 | 0 |
| and the sequencer's loop at nice -10 | 480 | 0.89; 0.98 | 0.8 | 0.06 | 0 |

- **A pace alone ends the storm and completes no more.** That was the first wrong guess. The backlog still held 2.3 million units, since a slower client only sends a larger batch. A request must wait before it has a number.
- **A late generator flatters the figure.** The bench divides by the measured time, however long the run took. With 12 cores of their own the workers were 28 s late with no pace, and "completed" 99% at 595,000 a second. So the workers keep their places, and every figure needs its lateness beside it.
- **Priority for the sequencer's loop** gave 790,000 requests a second against 510,000 in one glance of 2 s, with the workers on their own cores. It lost in a whole run, and needs a privilege.
- **A pace from the client's own round trips** would see a queue in the network too. In `SmallNetwork.AFleetGetsOut…` it brought the p50 from 2.8 s to 4 ms, but left a p99 of 1 s. It did nothing for `FullProxyNetworks.ThreeOfFour…`.
  It would also slow a lone caller on a jittery link up to five times, so it is left out.
- **A `Deferral` of call zero** carried the first pace, but has no room for a second number. Released clients stop at an unknown message and keep what came before, so `Credit` is a message of its own, and the last.

The credit is proportional to the queues, and has no state to unwind after an overload. The simulator found two ways in which it did harm:

- **A flood paced everybody else.** It keeps the socket behind and ignores the pace, so the others' p99 rose from 13 to 90 ms in `flood-of-calls`. The socket no longer counts while one host sends over a quarter of its datagrams.
- **A burst at an idle frontend looked like a long overload,** since the frontend's rate had yet to grow. 1,200 acquires behind a window of 16 took over 2 s. A round now counts as no longer than the backlog has lasted.

Before those two mends, the expected failures `Overload.ABusyProxyIsSoonNormal…` and `Overload.AFleetSendsLittleMore…` passed at every seed. They fail again now, and which mend did that was not traced.

## With and without it

The final code ran in turn with and without its `Credit`, with 7 s of warm-up and 5 s measured. The host took 1.2% and 3.2% of the first pair's time, and under 0.2% of the others'.

| | without | with |
|---|---|---|
| completed, thousands a second | 190, 332, 349 | 395, 490, 512 |
| servers' CPU for an operation, µs | 75, 44, 41 | 34, 30, 28 |
| clients' datagrams for an operation | 2.6, 3.0, 2.8 | 1.3, 1.4, 1.1 |
| copies; deferrals for a call | 3.6 to 4.2; 4.2 to 4.8 | 0.6 to 0.8; 1.0 to 1.2 |
| generator late at p99, ms | 3,466, 4,222, 4,146 | 24, 7, 5 |
| p50, s | 13.0, 10.0, 8.6 | 5.4, 3.2, 2.4 |
| validity lapsed; leases lost | none | none |
| views changed | 0, 0, 0 | 0, 1, 0 |
| `late_expiry`; known late expiries | none; 2,007, 1,105, 850 | 0, 0, **1,568**; 247, 8,536, 270 |

**The target of 95% of the ceiling is missed:** these are 68 to 88% of 585,000. The late expiries, which 19f182bb had too, and the view change were not traced.
`peak-loss`, one client and a mix on lone sockets were not timed. Without a queue, a frontend sends no `Credit`.

In the simulator, at twice a group's capacity, 99% of it completes with 100 sockets of 20 clients or with 1,000 lone ones, and 96% with 2,000 lone ones.

## What stands in the way

- **No rule was deleted.** Clients of 0.5.0 take no credit, so deferrals, shedding and `Crowded` still carry them. Stale requests (rule 14) decide which requests wait, which the credit does not.
- **The least credit is one call.** So a call waits for one of every other client. Once that takes over 2.5 s, calls time out after they have left. With 4,000 lone clients, in `CrowdOfSockets.SoDoAsMany…`, half of the capacity completes. That needs a credit below one call.
- **A queue in the network is invisible to the frontend,** so the known issues about full networks stay.
- **A release is ordinary,** so in an overload it can wait for a pace.
- **Copies ride along.** While a due renewal is open the pace is off, and expired deferrals of ordinary calls are repeated. That is the likely source of the remaining copies, and was not traced.
- **On one machine the critical threads wait for cores.** In a glance during a snapshot, the leader's execution ran 47% of the time and waited 39%, and its loop 31% and 49%. Frontends spun on 1.75 cores meanwhile.
