# Keeping handles out of journals and backups

A handle's secret travelled through the log into the state, so journals, snapshots and backups all had it. With
a backup and any runner's key, a live lease could be released, even after every key had been rotated.

| option | why not |
|---|---|
| zero the secrets in backups | Journals and snapshots keep them. |
| the client sends a hash when it acquires, and the secret later | The first renewal puts the secret in the log. |
| the client proves the secret with a MAC | The replicas need the secret to check that. |
| a signature for each renewal | Tens of microseconds on each replica, where an operation has 1.5. |

So the server that opens a client's datagram replaces each secret with a keyed hash (`leases/admission/secrets.h`). The lease
machine compares hashes as it compared secrets. It, the clients and the size of a request do not change.

The hash needs a key. Without one, a backup of a million leases would yield some secret in 2^44 trials. CPU time
for a request, with decoding and encoding, from `tests/micro/seal_costs.cc` on a busy machine:

| hash | renewal | acquire | cores at 250,000 a second |
|---|---|---|---|
| HMAC-SHA-256, as for derived keys | 870 ns | | 0.22 |
| **half of one AES-256 block** | 139 ns | 192 ns | 0.04 |

The work is on the threads that talk to clients, not on the one that stamps.

What remains is in [security.md](../docs/security.md#what-is-not-defended): someone who has had the cluster key can still search.
Secrets of 128 bits would end that, for 8 more bytes in each renewal, but the same person can read the secrets from
recorded traffic anyway.
