# A new client could not connect though one of its addresses worked

**Found by:** an independent test (clients-2).

**How it showed.** With one live address of eight, 17 of 40 commands had no answer in 5 s.

**Cause.** After 150 ms each try also [probes from a spare port](../source-ports.md), so the live frontend challenged both ports. The socket was told of the challenge only after the client had replied to it. That reply saw the spare's answer, moved there, and carried its cookie from the wrong port. Each lap repeated this.

**Fix.** `ClientSocket::on_datagram` ends the probing and then runs the handler, so neither the library nor the gateway can get the order wrong. A client also stays while its own socket has an unread datagram. Go already had the right order.

**Cost.** None.

**Tests.** `SourcePorts.AReplyLeavesFromThePortThatWasAsked…`, `test_one_live_address_of_eight_is_enough`.
