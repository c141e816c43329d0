# A backlog cost gangs their places, and let rivals into adoptions

**Who found it.** Three independent tests, of the clients and of a record under faults, at 3615f924.

**How it showed.** Behind the client's own backlog, or other clients' overload, a waiting gang went to the back of its lines. Tickets and leases that were being handed off expired.

**Cause.** A gang's polls, an adopter's polls and hand-offs were ordinary writes.

**A fix that was undone.** 7be7def6 made them all urgent. At a rate of 100, an independent test then saw renewals take 2.3 s beside 200 waiting gangs, and 1.5 s beside 1,500 hand-offs, where they had taken 0.1 s.

**Fix.** An adopter's polls are urgent. Any other write without which something lapses has a patience: 100 ms for hand-offs, transfers, adoptions and redemptions, and 500 ms for a gang's steps.
After that it lines up for a share of 16 units of work, within which it is urgent. C++ and Go have the same rule, and the gateway uses that of C++.
In a first version, 200 gangs then took a whole rate of 100, and a read timed out. So each promotion takes one starved ordinary request along.

**Cost.** Nothing is sent differently while writes are answered within their patience. Over a rate, a renewal by hand can wait until the share is paid for.
At a rate of 100, it took up to 0.18 s beside those gangs or hand-offs, and up to 0.9 s beside 1,500 adopters' polls.

**Tests.** `BehindABacklog.*`, `Successors.WhatKeepsATicketIsUrgent`, and Go's `TestAGangAndAHandOffPassABacklog` and `TestWhatKeepsATicketIsUrgent`.
