# Probes used up a NAT's ports

**Found by:** an independent test (public-7).

**How it showed.** Eight runners behind a NAT with 64 ports for each destination waited through an outage of 15 s. A new command on their machine then had no answer for up to 30 s.

**Cause.** Each [probe](../source-ports.md) came from a new port, five times a second. C++ and Go did the same.

**Fix.** A client keeps ten spare ports in a silence, and replaces one every 30 s. Each keeps to its destination, since a NAT counts pairs.

| option | why not |
|---|---|
| New ports at a falling rate, and none kept. | When half of a balancer's backends come back from a long outage, a client on a dead one has nothing left to try. |
| Four spares. | Behind a balancer that hashes, with half of its backends dead, one client in 16 of those on a dead backend would find no live one. With ten it is one in 1,024. |
| Spares that follow the search from address to address. | Ten spares then take ten ports at every destination. |

**Cost.** Up to ten descriptors during a silence. That one client in 1,024 waits 30 s for its next port. A silent client still takes 11 of a NAT's ports, so six of them with a single address can fill 64.

**Tests.** `SourcePorts.ASilenceUsesFew…`, `test_a_client_uses_few_ports_in_a_silence`.
