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

## Not done

- The gateway keeps the family that it began with, and asks every 10 s.
- Servers and the operator's commands use one address of a server's `address` or `peer_address`: the lowest. To try the others, each would have to learn which one the server listens on, and a disk's record of its home would have to follow.
