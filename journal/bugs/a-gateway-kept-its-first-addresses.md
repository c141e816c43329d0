# After the sequencers were replaced, a gateway served no new key

**Found by:** an independent test of the operator's tools.

**How it showed.** The key that had been calling was still served. Any other got 503, and so did `/readyz` (M1).

**Cause.** Each client kept what it had learned to itself. New clients and the readiness probe had only the addresses from the gateway's start.

**Fix.** A process shares the addresses that it has learned with every client that it makes from the same configured frontends, in C++ and in Go. The gateway never drops its latest pool, so it goes on hearing of changes.
A gateway that has never been called has no key, and the cluster can tell it nothing. So it also reads the frontends in its file again each second.

**Test.** `replaced_frontends.py gateways`, the new client in that script's other cases, and `TestANewClientKnowsWhatItsSiblingsHaveLearned` in Go.

**Cost.** One read of the file a second, at a gateway.

**What that fix missed.** An independent test cut a gateway off during the replacement. It then said that it was ready, but only its new clients had the new addresses.
Now it gives them to all its clients, within a second. The test is `replaced_frontends.py cut-off-gateway`.
