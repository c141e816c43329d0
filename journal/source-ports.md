# Leaving a dead backend of a UDP load balancer

A UDP balancer keeps each source port with one backend. Behind nginx with one of two sequencers cut off, six of eight holders lost their leases,
although half of all new clients got through.

Taking a new port after every silence is the obvious cure, and was not built. A connection's key is bound to its source address, so each move costs a handshake,
and handshakes are rationed. In a real outage a whole fleet would move again and again, and a client on a slow path would leave before its answers came.

So a client probes from a spare port with a hello that starts no handshake, and moves only if the spare is answered while its own port is not.
A client that follows routes reaches the frontends directly, and never probes.

A frontend that is out of service answers hellos but not calls. Probing from the client's own port too would tell that from a dead backend, but would then keep the client there.
So the client moves in that case as well, and each move delays the next by 150 ms more, which bounds the handshakes when every frontend is out of service.
The cost of that for a large fleet behind a balancer was not measured.

The spare ports are [few](bugs/probes-used-up-a-nats-ports.md), and a reply [leaves from the port that was asked](bugs/one-live-address-was-not-enough.md).
