# Testing the frontend

This is about the first frontend. [simulated-fleet.md](simulated-fleet.md) describes the present fleet.

The old test of overload had a hundred clients and an imitation of the service, and passed only on its own
seed. Now the simulator runs [a fleet](../docs/internals/simulator.md#a-fleet) against the real frontends, on machines
with a budget of datagrams, and must pass on every seed.

That is not quite so yet. Of the last 3,630 fresh fleets, two failed, and neither has been explained: under a
flood p99 was 54 ms where 50 is allowed, and after a pause the fleet sent over 1.5 datagrams a call. No holder
lapsed in those, or in 2,860 before them. The bounds were set while the test was written, from what it measured.

## Scaling a fleet down

The real fleet's machines pass 300,000 datagrams a second, and the simulated ones 3,000 to 20,000. The
timeouts stay as they are, since the clients' are constants. Three things then had to be scaled, and each
was first taken for a bug.

| what happened | why | what the simulator does |
|---|---|---|
| Retry storms began with no disturbance, at 70% of the budget. | Chance makes queues of some tens of datagrams at any scale. A real machine passes those in 0.1 ms, and a simulated one took longer than a timeout. | A burst of 64 datagrams passes at once. |
| One proxy of four was overloaded. | 200 runners spread less evenly than 30,000. | A frontend's budget allows for two standard deviations. |
| A returning replica saturated the sequencer for over a second. | The windows for repairs are counted in slots, and so covered 25 times as long. | They are a 25th of the real ones. |

The third is worth measuring on real machines: nothing limits the rate at which a sequencer repairs stamps.

## What it found

The six bugs are listed in [bugs-found.md](bugs-found.md#the-frontends-first-tests). Two had alternatives.

**The fair queue.** Deficit round robin assumes that a queue leaves the list only when it is empty. Here a
rate, or a host's share of the window, takes it off after every call. Each return refilled its credit, so
renewals got one part where three were promised, and none once the principal was over its rate. Letting an
interrupted queue return to the front would only starve the other lane. So a parent counts rounds, and a child
that returns within a round has what it had left.

**The window.** A frontend cannot tell a queue at the sequencer from a slower disk, or from a queue in its own
network interface. A window that ignores the delay loses throughput in proportion to it: with a disk that took
720 ms, a newcomer's two calls were not answered in a minute. A window that covers all of the delay feeds a real
queue without bound. With a third, at least a third of the rate remains up to a round trip of 100 ms, and the
queue at the sequencer is at most 37 ms of the stated capacity. The fraction was not tuned.

## What is still so

- **A hiccup costs each client two or three datagrams.** A client learns of a new queue only from its own next
  reply, so its first call is retried early. The worst 100 ms of a pause or a lost frontend had up to 2.5
  datagrams a call, and of an outage 3.7, while the worst second stays within the bounds.
- **Clients need up to a second to leave a frontend that is cut off from the sequencer** and still hears them: 300 ms
  until it is stalled, a deferral of 200 ms, a retry and a backoff. The slowest call that was seen took 1.2 s, and
  a lease of 3 s allows 1.97 s.
- **Holders that start together renew together,** for as long as they hold. After a cold start with one TTL, that
  burst took p99 to 80 ms in every second. The fleet's jobs therefore begin at different times.
