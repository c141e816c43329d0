# Why a connection's id has 128 bits

The id was 64 bits of a keyed hash of the client's public key. That key is never rotated, so that a client
keeps its identity through a rotation. Someone with a retired cluster key could therefore search offline
for a public key with the id of any of 30,400 clients, in about 2^49 trials. We had written that this "would
disturb that client's replies". It did more: the twin ran a decoy under the victim's next write number,
the victim's own acquire got the decoy's stored `Granted`, and two clients held one lease.

Only the last option was built.

- **Store a hash of the operation with its result.** That closes one of two ways. Answers are also routed by
  connection id and call id, so the answer to the twin's call can reach the victim with no stored result at all.
- **Rotate the hashing key.** Every client would lose its identity at a rotation, and writes in flight would end as unknown.
- **Hash under the current key, and carry the id over a rotation with a ticket.** A thief of the old key could
  forge tickets for as long as that key is accepted, with no search at all.
- **Widen the id.** The search then takes about 2^113 trials. No rule changes.

The cost is 8 bytes in each client datagram, logged request, result, identity and lease. By the encoding, a logged
renewal grows from about 35 bytes to 43, so a full batch holds about 30 and not 37. The effect on the peak
throughput was not measured apart.
