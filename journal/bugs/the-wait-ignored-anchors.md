# The wait after a loss ignored anchors

**Found by:** independent tests of 9f0c80d8: user-1, operators-8 and design-3.

**How it showed.** With `max_ttl` at 3 s, an etcd lock of 90 s that the backup knew was granted again after 12 s. And `shorten-wait --longest-ttl 1s` was accepted though all five disks had the grant of an anchor of 300 s.

**Causes.** `longest_ttl` cut every anchor to `max_ttl`, which does not limit anchors. `ttl_asked_by` had a default case, which took the new `GrantAnchor` for an operation that grants nothing.

**Fix.**

| an anchor | after a loss |
|---|---|
| is known, and within `max_ttl` | counts like a lease, also in a log's tail: a shorter `shorten-wait` is refused |
| is known, and longer | holds back the anchors of its own space, by name, also through a second loss. Below cluster version 5 that cannot be stored, so it counts like a lease. |
| was known only to lost disks | is covered by the operator's word. `--longest-anchor-ttl` gives a longer one for anchors, which delays no lease. |

The machine's visitors over operations now name every case (`OneOf`), so a new operation does not compile until each has decided.

**Rejected.**

- To refuse anchors above `max_ttl`. The word for leases would then cover them, but etcd's users take leases of hours, and their programs would stop.
- To grant no anchor until a second word. Every recovery script of a cluster with a space would stall.
- To remember each space's longest anchor ever. One lease of a year, long revoked, would then stop that space after each restore. And it proves nothing about the lost writes.
- To let a plain `--holders-are-gone` end a space's wait. The operator gives that in answer to a refusal which does not mention the space, so it also takes `--longest-anchor-ttl`.

**Cost.** Cluster version 5 has a new operation, `ShortenWaits`, a record in snapshots, and a last field in `Holds`. A space with a long anchor grants none for that long, and `status` says so.

**What remains.** The operator must know the longest TTL that etcd's clients ask for. Nothing that a recovery can read proves it.

**Tests.** `AnchorsAfterALoss.*`, `AnchorsAfterALossAtVersion4.*`.
