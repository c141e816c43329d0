# A backlog cost gangs their places, and let rivals into adoptions

**Who found it.** Three independent tests, of the clients and of a record under faults, at 3615f924.

**How it showed.** Behind the client's own backlog, or other clients' overload, a waiting gang went to the back of its lines. Tickets and leases that were being handed off expired.

**Cause.** A gang's polls, an adopter's polls and hand-offs were ordinary writes.

**Fix.** They are urgent, in C++ and Go.

**Cost.** They share the urgent room with renewals.

**Tests.** `Successors.WhatKeepsATicketAGangsPlaceOrAHandedOffLeaseIsUrgent`, and Go's test of that name.
