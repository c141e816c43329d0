# The bound on polls lost turns

**Found by:** an independent tester of that fix.

**How it showed.** After [polls were bounded](polls-starved-their-client.md), the second waiter won names for which a live client was first in line (D6, P8a).
With 40 waits and a backlog of reads over a rate, it won 16 to 20 of 20. With 1,000 waits it won up to 20 if syncs took 80 ms, and up to 10 in C++ if they
took 20 ms and all names were released together.

**Cause.** Over a rate, a client with more than 32 waits made its polls ordinary, so they stood behind its backlog. And 32 Confirms in a round trip
were too few, where the window has room for 256.

**Fix.** In all three libraries the bounds follow the window: 96 polls, which leaves 32 places to an ordinary batch, and 128 Confirms that a notice prompted, which leaves 32
to renewals. Over a rate, up to 96 waits stay urgent, and those of a client with over 32 poll once a second. That takes less of the rate than 32 waits may take anyway.

**Still open.** The first fix stays in these cases, since without it the client lost its leases or could make no other call.
- Over a rate, the polls of more than 96 waits are ordinary, and a backlog delays them. We tried to keep them urgent and to pause them instead. With 500 waits and a
  `--connection-rate` of 100, 9 of 10 leases expired: a frontend refuses calls over that rate, so a renewal competes with every urgent poll.
- A client keeps 96 waits active for each round trip that fits in 2 s. More polls would leave no room for an ordinary batch.
- Python loses turns when 1,000 come at once. It did before polls were bounded, too.

**Tests.** `ManyWaitsAndARival.*`, of which two are expected to fail.

**Cost.** A due renewal may find 224 Confirms ahead of it, where it found 64. Over a rate, a client with over 32 waits makes up for a lost notice only after a second.

**Also open, and found while fixing this.** A due renewal still waits behind the Confirms that are out. With 500 waits and `--connection-rate 50`, a real C++ client lost all 10 of its leases of 3 s; with no waits it lost none.
No fix was tried. `ManyWaits.DoNotHoldBackADueRenewalUnderATinyRate`.
