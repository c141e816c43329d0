# Dead connections cost Java an adoption, a hand-off or a transfer

**Found by:** an independent test of the clients.

**How it showed.** A firewall forgot a client's connections. With a TTL of 5 s all three calls failed as `gone`, and a rival got the name (O11).

**Cause.** An attempt waited 5 s on one connection, while nothing renewed the lease or the ticket.

**Fix.** `Gateway.sendUrgent` sends a copy on a new connection after 250 ms plus twice the latest answer's time, and then at doubling intervals. An adopter does not know the TTL, so that cannot set the time.
A renewal by hand does the same, after at least an eighth of its TTL.

**What failed.** The first version only shortened the first attempts. On a loaded machine it threw away an answer that was on its way.

**Cost.** In a stall, each such attempt sends up to four copies.

**Test.** `SilenceTest.aHandOffATransferAndAnAdoptionGetPastDeadConnections`.
