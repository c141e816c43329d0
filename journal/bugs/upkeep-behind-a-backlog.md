# A backlog cost gangs their places, and let rivals into adoptions

**Who found it.** Three independent tests, of the clients and of a record under faults, at 3615f924.

**How it showed.** Behind the client's own backlog, or other clients' overload, a waiting gang went to the back of its lines. Tickets and leases that were being handed off expired.

**Cause.** A gang's polls, an adopter's polls and hand-offs were ordinary writes.

**A fix that was undone.** 7be7def6 made them all urgent. At a rate of 100, an independent test then saw renewals take 2.3 s beside 200 waiting gangs, and 1.5 s beside 1,500 hand-offs, where they had taken 0.1 s.

**A second fix that was undone.** In 436eb9a4 such a write became urgent after 100 or 500 ms, within a share of 16 units of work for each connection.
But many connections have many shares, and one step of any cost passed. At a rate of 200, an independent test had 16 clients ask for gangs of 1,024 names, and a holder with their key lost all 20 of its leases.
That is worse than the bug. A fix needs a rank between ordinary calls and renewals, at the frontend.

**A third fix that was undone.** An adopter's polls stayed urgent, with the same flaw. Beside 1,600 pending adoptions at a rate of 200, the holder lost all 20 leases in 2 of 3 runs, and had 0.17 s left in the third.
At 3615f924 it kept a margin of 2 s in 3 of 3. The rule for waits does not help: clients that poll every 10 s all send before any has heard that it is over the rate.

**What is fixed.** An adopter's poll is ordinary, but passes its client's own queue. It becomes urgent a third of a TTL later. Over a rate, it does so only if the client has no other adoption.
That is at most 3 units in a TTL, which the client's keep-alives will cost anyway once it holds the lease. A preemptor that joins its line again is ordinary, as it always was in Go.

| with real processes; each backlog is 4,000 calls of 16 names | 3615f924 | always urgent | now |
|---|---|---|---|
| the holder's least margin beside 50 clients with 32 adoptions each, at a rate of 200 | 1.6 to 2.0 s | 0 to 0.2 s | 1.9 s |
| the same, beside 200 clients with 8 each | 1.6 s | 0 | 1.2 s |
| one adoption of 3 s behind its client's backlog, at the default rates or a rate of 100 | a rival gets in | holds | holds |
| the same, beside a backlog of 50 other clients with its key, at a rate of 200 or 1,000 | a rival gets in | holds | holds |
| adoptions that fail, of one client's 1,600 of 30 s at a rate of 200, where their polls need 320 | 0 | 56 | 64 |

**Fixed later.** Such writes now have [a line of their own in each client](../what-a-client-sends-first.md#upkeep). That closed the cases of gangs, hand-offs and the table's last row, in simulated time.

**What remained.** A rival still got in if a client had several adoptions, and a rate delayed an ordinary call by two thirds of a TTL. It also got into a sole adoption through a gateway, beside 50 clients with a backlog at a rate of 200.
[The last section](#the-rank-at-the-frontend-and-a-registration) closes both.

**Tests.** `BehindABacklog.*`; `crowd_beside_a_holder.py`; Go's `TestAnAdoptersPollLeadsABacklog` and `TestOverARateOnlyASoleAdopters…`.
The script's crowds measure real time, so `make promises` runs them. With twenty clusters at once beside the simulator's sweeps, 4 of 40 runs of its gangs and hand-offs had lapses. Those were not traced.

## The rank at the frontend, and a registration

Frontends have since served upkeep ahead of new work. That had mended the case of several adoptions, but its test ran against a fake frontend with no such rank, and so went on failing.
`Fairness.OverATinyRateOneOfTwoAdopters…` runs it against the real one, and fails if that rank is switched off. In the simulator a gateway's kind of poll took at most 364 ms, at a rate of 20 beside 50 clients.

Yet `http_adopter_in_a_crowd.py` still failed in 5 of 5 runs, with one poll that took 2 to 5 s.

**A wrong guess.** A frontend decides at a call's arrival whether there is a backlog. So we blamed a poll that arrives just before the rate runs out. But a log at the frontend showed that the slow poll reached it late, and then waited under 100 ms.
The gap was real all the same: `Queueing.UpkeepPassesABacklogOverARateThatArrivesWithIt` failed. A frontend now also counts the queued calls that the rate has yet to pay for.

**Cause.** Each of the script's requests has a new connection, and each thread of a gateway has its own clients. The slow poll had reached a thread that had yet to register, and its `Register` waited behind the whole backlog.

**Fix.** A registration is urgent once upkeep waits for it, in C++ and Go. C++ also left a `Register` ordinary if it was already out when a due renewal came. It now sends it again with the same nonce, as Go did.

**Why urgent, after three such fixes were undone.** It is one unit, once for each client, and a frontend admits new connections at a fiftieth of the rate, or 10 a second.
A frontend could treat every `Register` as upkeep instead. But a fleet that starts would then fill the line that the polls use.

**What no rank can do.** Polls that alone need more than the principal's rate still lose tickets.

**Tests.** `BehindABacklog.ARegistration…`, Go's `TestTheRegistrationThatAnAdoptionWaitsFor…`, and the script, which must now hold.
