# A backlog cost gangs their places, and let rivals into adoptions

**Who found it.** Three independent tests, of the clients and of a record under faults, at 3615f924.

**How it showed.** Behind the client's own backlog, or other clients' overload, a waiting gang went to the back of its lines. Tickets and leases that were being handed off expired.

**Cause.** A gang's polls, an adopter's polls and hand-offs were ordinary writes.

**A fix that was undone.** 7be7def6 made them all urgent. At a rate of 100, an independent test then saw renewals take 2.3 s beside 200 waiting gangs, and 1.5 s beside 1,500 hand-offs, where they had taken 0.1 s.

**A second fix that was undone.** In 436eb9a4 such a write became urgent after 100 or 500 ms, within a share of 16 units of work for each connection.
But many connections have many shares, and one step of any cost passed. At a rate of 200, an independent test had 16 clients ask for gangs of 1,024 names, and a holder with their key lost all 20 of its leases.
That is worse than the bug. A fix needs a rank between ordinary calls and renewals, at the frontend.

**What is fixed.** An adopter's polls are urgent. That has the same flaw at a larger scale: 1,600 pending adoptions at that rate cost the holder its leases.

**Tests.** `BehindABacklog.*`, of which two are expected to fail; `crowd_beside_a_holder.py`; `Successors.WhatKeepsATicketIsUrgent`, and Go's `TestWhatKeepsATicketIsUrgent`.
The script's other three crowds measure real time, so `make promises` runs them. With twenty clusters at once beside the simulator's sweeps, 4 of their 40 runs had lapses. Those were not traced.
