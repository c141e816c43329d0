# A free name was busy behind 70 ended gangs

**Found by:** an independent test of gangs at cluster version 3. 3615f92 has it too.

**How it showed.** The holder and all the waiting gangs were released. An acquire was then busy, with no holder (J3, J6).

**Cause.** [The first fix](ended-gangs-kept-names-busy.md) dropped a few dozen places in a request, and took the rest for live waiters.

**Fix.** A write on a name with room first drops every ended gang's place from the front of its line. So does a gang that joins it. No count of steps applies, since the answer depends on the last of them.

**Test.** `EndedGangs.KeepNoNameBusy…`.

**Cost.** Only `max_waiters` bounded that one request's work, [which could stall the leader](one-write-cleared-a-whole-line.md).
