# Health checks that try what they approve

**The problem.** With a network namespace for each machine, and the sequencers' client ports closed as the documents
allow, `wait-healthy` said "any one server can be stopped now" in three states in which that was false: one of two
proxies had its client port closed; both had; or the standby had no link with the proxies. The checks believed the
servers' reports, which travel between peer addresses. The monitor made one read, but as an ordinary client, which
moves on until it finds a frontend that works.

**What we did.** `monitor::Prober` makes one read through each frontend, with a client that knows one address and
ignores the service's routes. The results go into `ClusterStatus`, so the commands, the page, `/readyz`, the metrics and
the existing alerts all use one definition of "in service". For the standby there is no path to try before it stamps, so
the checks require that its report lists each proxy in service. `tests/processes/health_test.cc` has each fault.

| choice | taken | why |
|---|---|---|
| Probe every sequencer, always | no | Their client ports may be closed on purpose, and each `status` would then wait out a timeout. They are probed if no proxy answers, or if there are fewer than two proxies: stopping the only proxy needs them. |
| Probe the configured DNS name | no | Several proxies may share a name, and any one of them would answer for all. A frontend reports the address that it listens on, which is also what routes give to clients. So a wrong DNS record is not found by the probes. |
| A handshake alone, with no read | no | It would not try the frontend's link with the sequencer. |
| A new alert for unreachable proxies | no | `tidelock_frontend_in_service` now includes the probe, so the two existing alerts cover it. |

A probe from an operator's machine says nothing of a firewall that stops only the clients' machines.

**Connections.** The column showed the size of a frontend's key cache, which forgets nothing until it is full: 232
clients showed as about 215 on each of four proxies. Clients leave without a word, and a sweep of 512,000 entries would
pause the frontend. So the table keeps two counters, for the connections last heard in this period of 10 s and in the
one before.
