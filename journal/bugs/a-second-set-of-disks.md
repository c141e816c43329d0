# A second set of disks

**Found by:** the review of deb9149.

**How it showed.** Five disks were made again under the same keys, and later one replica started on its first disk. It won an election and the others
fetched its snapshot; or the leader took its longer log for a gap, and filled that with the earlier set's stamps. A saved lease ended, and two clients believed.
With no old disk at all, the new cluster gave token 1 again while the first holder still believed.

**Cause.** `is_new_cluster()` assumed what no server can know: that an unused quorum means that nothing came before. Both sets numbered their views and
sessions from 1, so nothing told them apart.

**Fix.** [Five rules for the first view](../../docs/internals/replication.md#the-first-view). The name is in the log, and not in `Standing`, because an empty disk takes entries and snapshots before it
installs any view. `is_new_cluster()` and `has_predecessor` are gone. Two holes were then narrowed. The key records `max_ttl`, so a second set cannot
wait less than the first one's leases last. And a founder counts only on the keys' first day, and [its images not at all](images-of-a-founder.md). [What is left](../what-no-server-can-know.md).

`--first` is refused where it would make no founder. In a first version it was ignored there, and the documented set-up granted nothing for ten minutes.

**Tests.** `SecondSet.*`, `Init.*`, and the model's `NamesMix`, `FirstSessionUndated` and `SecondSetDoesNotWait`.

**Cost.** Tokens have 15 digits from the start. A cluster with a written configuration needs `init --first`, or waits once, and it needs a sequencer for its first view.
The wire version is 4, the disk format 10, and the cluster key's format 3.
