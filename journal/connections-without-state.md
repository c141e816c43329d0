# Client connections that a new sequencer can take over

A failover must not need 30,400 handshakes, and a sequencer has no disk. The options were reasoned
about; only the last was built.

- **Keep session keys in the replicated state.** Keys would reach logs and snapshots, and a new
  sequencer would have to fetch them before serving.
- **Carry an encrypted ticket in each datagram.** About 60 more bytes and a second AEAD each time a
  connection is new to a sequencer.
- **Derive the key from the datagram's header** and the cluster key. One HMAC on first sight: the first
  datagram costs 1.4 us instead of 0.7, against 40 us for a handshake. For 30,400 clients that is 22 ms
  of extra CPU over all doors, against 1.2 s.

Two things changed while working it out.

A new sequencer has no replay window, so a captured request, sent from another address, would have
drawn the connection's replies there, and a small `list` would have drawn a large page. A cookie in
each datagram would stop that. Putting the source address into the key's derivation does the same with
no bytes at all, and also stops a key holder from aiming replies at a third party, since the welcome
goes to the address that the key is good for. The price is a handshake when a client's address changes.

That made a second handshake an ordinary event, and a random ConnectionId would then have cost the
client its identity and its stored results. So the id is a keyed hash of the client's X25519 public
key. The client cannot choose it, only the owner of the private key can read the welcome for it, and it
survives a move, a new principal key and a new cluster key. The handshake also became stateless.

The sequencer uses no ephemeral key of its own. It would double the cost of a hello and buy nothing:
whoever has the cluster key can derive the connection key anyway.
