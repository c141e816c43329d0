# Every address of a name

## The problem

A client used a name's IPv6 addresses only if it had no IPv4 address. So it never reached a cluster that listens on IPv6 under a name with both, nor any cluster from a pod without IPv4.

Each client also looked its names up every 10 s, for ever. With Kubernetes's `ndots:5` and three names that is 1.8 queries a second, or 55,000 for 30,000 runners.

## Families

| option | verdict |
|---|---|
| One list of both families, on one socket | No. A key works from one source address, so a search would need a handshake at every change of family. And `localhost` would make half of every list dead. |
| Keep the family that the routing table can reach | No. It does not help where IPv4 has a route and nothing listens. |
| **Use one family, and probe the other after a silence** | Taken. The spare socket that finds a working port behind a load balancer already does all but the choice of address. |

The other family is first probed after 150 ms. A client that has followed a `Route` no longer probes, since the cluster's own addresses have one family.

## Lookups

A client that follows a `Route` hears of new frontends from the cluster, so it needs DNS only when they all fall silent. It then looks up every five minutes. Once it searches, the lookup follows
within about 0.6 s, and only if the search still goes on. So a quick failover makes no crowd at the name server. A client behind a load balancer has no `Route`, and asks every 10 s as before.

## The gateway

It has the same socket as a client, but called neither rule. Now its clients and its readiness probe both seek a working port and family, or a gateway that nobody calls until it is ready would never become so. It rests its lookups while any of its clients has a route and no send has gone unanswered for a second.
Its callers are not told the addresses, since `/readyz` needs no key. The log has them, once for each silence.

## Servers and commands

They used the lowest address of a server's name. So a stale record, or an IPv4 record for a machine that has only IPv6, kept that server from starting, or hid it.

| option | verdict |
|---|---|
| Try the addresses in turn, after a timeout each. | No. A survey lasts 200 ms and a failover less, so a command would take a server for dead before it had reached the right address. |
| Log the address that each server listens on. | No. It is needed before any log can be read. |
| Take the source of any authentic datagram. | No. Behind a NAT that is not where the server listens, and a replaced machine could draw the traffic to itself. |
| **Send to all, until the server is heard from one of them.** | Taken: `AddressBook::targets`. It keeps that address while it is heard there, and for one second more. A name with one address pays nothing. |

Three things had assumed one address:

- **A closed port** proved that a server had stopped. Now it does so only at the address in use, or, for a command, at all of them.
- **A command's socket** had one family. It now takes IPv6 if any name has that, and Linux lets such a socket reach IPv4 too. A server keeps to the family on which it listens.
- **A disk's home** names an address, which `init` and the server must both derive. Both take the lowest that the machine has. With `--listen` the server keeps the old rule, so that no disk of 0.4.0 is away after an upgrade, and accepts `init`'s choice as well.

**Not done.** A server listens on one address, unless it is given a wildcard. Servers of different families do not talk to each other; the log says which name lacks the family.
