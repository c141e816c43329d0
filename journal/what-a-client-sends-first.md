# What a client sends first

The plan for the clients' half of [the credit window](one-credit-window.md) had three rules. A connection has only its share of credit open. Fresh calls go first, and a backlog gets what is left. A call that reaches its deadline unsent is not executed.
**Upkeep now has a line of its own in every client. The libraries kept their batches, and their rule for a backlog after an outage.** No message changed, so clients work against servers of 0.4.0 as before.

## Upkeep

A gang's polls, hand-offs, adoptions and the last write of a large commit waited behind the client's own queue, and [what they were for lapsed](bugs/upkeep-behind-a-backlog.md). Only an adopter's poll had a special case.
One predicate, `leases::passes_backlog`, now names them all. They wait in their own line, 32 may leave beside the batch that is out, and no later request passes them.

- **Earlier requests take turns with upkeep.** With strict priority, 200 polling gangs over a rate would leave no room for a read.
- **A hand-off takes along the waiting writes that need its lease.** Otherwise a `SetValue` just before it would fail. Go's calls block, so its callers cannot order two calls that way.
- **A commit's parts count as one request** against the queue's limit. 600 puts of 50 KB have 35,000 parts, of which the queue took 16,384.

Three of the four expected failures in `BehindABacklog.*` went with this alone. The fourth waits behind calls that are already at the frontend.

## A lone client's backlog: nothing better found

A lone client's share of a frontend's credit is far below one call: 28,000 clients divide about 3,000. One call at a time would send a waiting batch in as many datagrams as it has calls. So the batch stays.
For the backlog's pace we tried the simulator's `outage-5s`, which has 1,000 runners, at seeds 1 to 3.

| | normal after the outage, s | calls that never completed |
|---|---|---|
| **steps of 200 ms, while the frontend is not crowded** | 0.70; 0.65; 0.70 | 6,161; 5,626; 6,274 |
| no rule: the backlog leaves in order | 1.40; 1.30; 1.40 | 4,618; 4,286; 4,746 |
| a step leaves with a fresh call, or alone after 400 ms | 0.70; 0.70; 0.70 | 6,113; 5,708; 6,318 |
| the same, with half as many steps of twice the size | 0.85; 0.70; 0.85 | 6,152; 5,699; 6,294 |
| a rest of 600 ms after each crowded answer | 0.60; 0.60; 0.65 | 6,633; 6,148; 6,740 |

So the rule earns its place, and the variants only trade time for timeouts.

**Fresh calls first, in every overload, was not built for the libraries.** This is reasoned, and not measured. Most callers wait for one answer before they ask again: threads, goroutines and a gateway's connections.
Each answered caller comes back as fresh and takes the free place, so the others starve. With 3,000 callers at 1,000 calls a second, every call takes 3 s in order, and most of the waiting ones would time out with fresh calls first.

## Shared connections: tried, and not kept

Only the bench puts many identities on one connection, so this would have changed nothing for users. Its arrivals do not wait for answers, which is where fresh calls first is right.
A backlog that is close to timing out gets half of a full window, and at last all of it. In f8b449c4 it gets only what is left, and one call in eight. That won in the simulator, and lost with real processes.

A throwaway story in the simulator had 44,000 clients on two sockets, and a group that executes 71,000 requests a second. In the bursts, 84% of the calls are renewals, which merge while they wait.
The figures are slow seconds, from one seed. Every call completed, but for 0.11% in the last row.

| | 50,000 a second, doubled for 5 s | 58,000, doubled for 5 s | 25,000, and 110,000 for 4 s, with no renewals |
|---|---|---|---|
| before | 5.7 | 7.9 | 4.7 |
| no share for late calls | 5.7 | 6.7 | 4.3 |
| f8b449c4: that, fresh for 10 ms in place of 100, and a window of 15 ms in place of 25 | 5.3 | 5.8 | 4.2 |
| fresh for 3 ms, a window of 12 ms, and no share at all for a backlog | 5.5 | | |

The real runs had 32 cores, and the frontends' credit of 645e674a. `region-burst` was cut to 13 s with 500,000 leases preloaded, and `region-herd` to 30 s. These are all the runs that the host left usable, or nearly so.

| | the host took | slow, s | never completed |
|---|---|---|---|
| `region-burst`, **the kept rule** | 0.1%; 6.0% | **5.5**; 10.4 | none; none |
| the same, f8b449c4 | 0.6%; 8.4% | 6.6; 12.7 | none; 2.6% |
| `region-herd`, f8b449c4 only | 0.9% | 6.2 | 0.04% |
| `narrow-outage`, cut to 12 s; it shares no connection | 4.8% | 12 | 18% |

Why the simulator misled was not traced. It charges a client nothing for setting a request aside, and the generator was 170 to 210 ms late in the quiet bursts.
After `narrow-outage`'s end, p50 was 12 ms from the third second on, and p99 stayed at 25 to 42 ms until the backlog had timed out.

**A wrong guess.** The story's first runs never recovered under any rule, which looked like a fault of the window. Its principal was over its rate.
