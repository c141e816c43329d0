# A backlog cost gangs their places, and let rivals into adoptions

**Who found it.** Three independent tests, of the clients and of a record under faults, at 3615f924.

**How it showed.** Behind the client's own backlog, or other clients' overload, a waiting gang went to the back of its lines. Tickets and leases that were being handed off expired.

**Cause.** A gang's polls, an adopter's polls and hand-offs were ordinary writes.

**Fix.** An adopter's polls are urgent, in C++ and Go. **The other two are still open.** 7be7def6 made them urgent too, and that was undone:
at a rate of 100, an independent test saw renewals take 2.3 s beside 200 waiting gangs, and 1.5 s beside 1,500 hand-offs, where they had taken 0.1 s. They need a bounded share, as waiters' polls have.

**Cost.** At that rate, a renewal took up to 0.9 s beside 1,500 adoptions.

**Tests.** `Successors.WhatKeepsATicketIsUrgent`, and Go's test of that name.
