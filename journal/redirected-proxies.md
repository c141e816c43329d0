# A copy of a proxy's datagram drew its answers away

**How it showed.** By reading: a sequencer answered a proxy wherever its latest datagram came from. A copy from another address that arrived before the
original took the answers, until the next original. The threat table said that replies cannot be redirected.

**Fix.** A proxy begins each datagram with a keyed tag of its own address, under the seal. Once the sequencer has heard it from that address, only a datagram with another tag can move it.

**Still open.** Refusing every other source would cut off proxies behind a NAT, so those are followed as before. So is any proxy until its first original arrives first. An operator's order is
answered where its first copy came from. Neither sender knows the address that the server sees, so neither can name it under the seal. Answering every copy would let
any replay draw a report. A fix needs a round trip that proves the address, as clients make, and so a change of the wire. That was not tried.

**Test.** `CopiedProxy.KeepsItsAnswers`. Expected to fail: `CopiedProxy.KeepsItsAnswersBehindANat` and `Attacks.ACopyThatOutrunsAnOrderDoesNotGetTheReport`.

**Cost.** Four bytes in each datagram from a proxy, in wire version 4.
