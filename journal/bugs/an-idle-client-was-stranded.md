# An etcd front lost its leases once its first addresses were gone

**Found by:** an independent test (operators-2).

**How it showed.** A lightly used front outlived the addresses that it began with. Then four clients wrote at once, and all 8 leases expired though they were kept alive.

**Cause.** The front has eight writers, and one that has never called learns no routes. The clients of a process already shared what they had learned, but each took that up only when it was made.

**Fix.** `LearnedFrontends` counts its changes, and each `Engine` looks at the count in each step. A stranded client steps when it is called, so it needs no wake-up. Go had the same mistake, and has the same fix.
The gateway already spread the addresses to its clients once a second, and Java's addresses are only those of gateways.

**Cost.** One atomic load in a step. The first call of such a client still tries its dead addresses first.

**Tests.** `test_a_client_that_has_never_called_knows_what_its_sibling_has_learned`, `TestAClientThatHasNeverCalledKnowsWhatItsSiblingsLearnLater`.
