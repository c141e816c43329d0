# Over TLS, a Java client's waits ended its leases

**Found by:** an independent test of [the move to one thread](javas-silent-doubt.md), which caused it.

**How it showed.** A client held 20 leases, and 1,000 of its threads began to wait for other names. All 20 lapsed, with no fault (N45).

**Cause.** Each wait needs a connection, and all TLS handshakes ran on the thread that also renews. Only renewals [were paced](javas-handshakes-piled-up.md).

**Fix.** The requests for which a gateway reserves connections have their own `Transport`, with its thread and pool. Every request now begins in its turn, and waits queue apart from brief calls.
Pacing alone was not built, since handshakes with a paused gateway pile up at no cost and finish together. With 3,000 waits, no lease of 10 s had under 6.2 s left.

**Cost.** Two more threads for each client, and a second connection.

**Test.** `KeepingTest.theHandshakesOfWaitsDelayNoRenewal`.
