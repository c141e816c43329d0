# Host names

Names were resolved while the configuration was parsed. When a dead replica's DNS record went with its machine, as it
does on EC2 and in Kubernetes, every command, every C++ client and every restart of a server failed. Running programs
never looked again, so a sequencer that came back with a new IP address was cut off from the replicas.

The configuration now holds names as they are written (`net::HostPort`), and a `net::Resolver` follows them. These
options were reasoned about, and only the last of each pair was built.

- **Look up when a peer falls silent, or at intervals.** After a silence, 30,400 clients would all ask in the same
  moment, and the resolver would have to know the failure detector. At intervals of 10 s with jitter, the fleet makes
  about 3,000 lookups a second for each name, which a caching resolver on each machine absorbs. Servers are few, and
  ask every 2 s.
- **An asynchronous DNS library, or `getaddrinfo` on threads.** A library would give TTLs, but it bypasses NSS and
  would be one more dependency of the client library. `getaddrinfo` cannot be cancelled, so each host has a detached
  thread, and nothing waits for one. A configuration of IP addresses starts no thread.
- **Forget an address when a lookup fails, or keep it.** Forgetting would turn an outage of DNS into one of ours. A stale
  address is harmless, since every datagram is sealed.

A replica's directory is still tied to its resolved IP address and not to its name. A copy of a disk that starts
elsewhere under the same name must not vote.
