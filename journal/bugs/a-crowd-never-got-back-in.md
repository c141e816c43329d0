# After a gateway's restart, a crowd never got back in

**Found by:** a review of failures that users of other systems have met (etcd-io/etcd#10587).

**How it showed.** A gateway with two threads and an RSA-4096 certificate served 3,000 watchers and a Java holder. After a restart the lease went to a rival, and the watchers never returned.

**Cause.** A handshake had 5 s from `accept`, and all steps shared one queue. The last step, which is cheap, waited behind everybody's first, which has the signature. So nearly every signature was for a connection that then timed out, and its client came back.

**Fix.** Three rules, in `HandshakeQueue` and `Transport`:

1. A handshake that has had its signature goes before those that have not.
2. Time in the queue is the server's, so it does not count against the client's 5 s. A client that has hung up meanwhile gets no signature.
3. Every second new handshake is the newest one.

**Options.**

- *Refuse what cannot finish in 5 s.* That needs an estimate of the cost, and turns one queue into retries. With rule 2, whatever is begun can finish.
- *Rules 1 and 2 alone, in order of arrival.* By reasoning, not tried: the crowd returns, but a renewal waits 10 s or more behind it, which is the whole TTL. A holder tries anew at every eighth of its TTL, so rule 3 lets it in without the gateway knowing who it is.
- *Only the newest first.* A steady flood from one host would starve the other hosts.
- *Strict priority for begun handshakes.* A client that sends its last message byte by byte would shut out new ones. So a new one gets every ninth step.

| on two cores of a busy machine, one run each | watchers back | tries | the lease of 10 s |
|---|---|---|---|
| before | 46 after 60 s | 35,116 | lost |
| after | all after 20 s | 6,062 | kept |
| after, each watcher from its own address | all after 17 s | 5,621 | kept |

The tries include those that were refused while no gateway listened.

**Tests.** `Handshakes.*`, and `crowd_test.py`, of whose 1,657 visitors 240 got in before the fix.
