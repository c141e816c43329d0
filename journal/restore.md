# What a restore brings back

**Problem.** The old cluster went on after the backup, and nobody knows what it did. All options here
were reasoned about, not measured.

**Leases: none.** We meant to restore them and only hold back new grants. But a lease in the backup may
have lapsed and passed to another; its first holder still has the handle, and would renew it. Restoring
them as revoked avoids that, but `validate` would then call a stale token current. And all of them end
during the wait anyway.

**Tokens: from the wall clock.** The backup's last token plus a large step covers what was issued after
the backup, but two restores of one backup get the same tokens. So a restored cluster starts at the
number of 100 ns ticks since 2025. No cluster issues ten million tokens a second for its whole life, so
each stays behind that clock, and a later restore is above all before it. Client ids and revisions
start there too. The price is trust in one clock, once; a clock behind the backup is refused.

**The wait: in lease time,** which never runs faster than real time and needs nobody's calendar.
It covers the longer of the backup's `max_ttl` and the new configuration's, since a cluster may have run with that one since the backup.
It starts when the new cluster first serves, so the old one must be dead by then. No rule in the new
cluster can ensure that; `restore` only probes the old addresses.

**Where the two numbers live.** As a logged operation, they would leave the new cluster free to grant
until someone sent it. Only in the first snapshot, five machines could each compute their own. So they
are limits: part of the charter, and a server with other values can take no part.

**Keys: new.** A key is derived from the cluster key and a principal's id. Under the old cluster key,
a principal revoked after the backup would work again, and a new one could get the id, and so the key,
of one added after the backup.
