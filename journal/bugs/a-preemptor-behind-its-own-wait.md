# `preempt` was busy because its own client waited for the name

**Found by:** an independent test of the clients.

**How it showed.** One thread waited for a name. Another thread of that client preempted the holder, and was told `busy`.

**Cause.** A client has one place in a line, and the service refused a preemptor that had one.

**Fix.** From cluster version 3, a preemption that is accepted ends its client's plain place. That wait joins again once the client has let go. If the client gave the place up first, it would lose it for a refused preemption too. A second preemption by one client is still `busy`, or the two would displace each other for ever.

**Tests.** `Successors.APreemptorPassesAWait…`, `Preemptors.EndTheirClientsPlainWait…`.

**Cost.** The displaced wait goes to the back of the line.
