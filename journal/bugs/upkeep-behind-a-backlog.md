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

**Still open.** If a client has several adoptions, and a rate delays an ordinary call by two thirds of a TTL, a rival still gets in.
With a TTL of 3 s, that took the client's own backlog at a rate of 100 (200 held), or 50 other clients' backlog at 1,000. It needs the same rank at the frontend.

An independent test also found that a gateway gives polls no rank: it sends each `Adopt` as a plain write. So a rival got into Java's sole adoption of 3 s, beside 50 clients with a backlog at a rate of 200. 3615f924 does the same.
No fix was tried. A gateway would have to know when a ticket lapses, and how many adoptions its caller has. `http_adopter_in_a_crowd.py` is expected to fail.

**Tests.** `BehindABacklog.*`, of which one is expected to fail; `crowd_beside_a_holder.py`; Go's `TestAnAdoptersPollLeadsABacklog` and `TestOverARateOnlyASoleAdopters…`.
The script's crowds measure real time, so `make promises` runs them. With twenty clusters at once beside the simulator's sweeps, 4 of 40 runs of its gangs and hand-offs had lapses. Those were not traced.
