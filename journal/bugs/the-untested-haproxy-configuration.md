# The manual's HAProxy checked no names, and was not the tested one

**Who found it.** A review of the design, from HAProxy's manual.

**How it showed.** With the manual's text, a gateway whose certificate had any other name from the same authority was sent requests, and so callers' keys. A hung gateway stayed in use for about 10 s, and its open requests hung for a minute.

**Cause.** The tests had a configuration of their own, with faster checks and no TLS.

**Fix.** `tests/clients/gateways.h` reads the text in `docs/gateway.md`. It changes only addresses and paths, and adds global limits and a port without TLS. That text now has `verifyhost`, faster checks and `on-marked-down shutdown-sessions`.

**What failed.** A test that sent new requests to the hung gateway proved little, since HAProxy sends a request elsewhere when the TLS handshake times out. The test now opens watches first.
It also lets a few checks pass, since HAProxy drops a new server at its first failure, whatever the settings.

**Cost.** A gateway that stalls for over 2 s, or reaches no frontend, has its waits and watches cut. Those with a key or an `id` resume.

**Test.** `tests/clients/balancer.cc`. It fails if any one of the three settings is removed.
