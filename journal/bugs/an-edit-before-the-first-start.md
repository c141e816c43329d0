# An edit of `max_ttl` before the first start passed by the record

**Found by** an independent test of the operator's tools.

**How it showed.** `max_ttl` was raised between `init` and the first start. The next `init` in that folder waited out only the old value, and a lease had two holders for 48 s (N51, B1).
So it had if the successor's `max_ttl` was lowered after its own `init`.

**Cause.** `init` checks and records the file's `max_ttl`, but the cluster takes its limits, and its first wait, from the file at its first start.

**Fix.** A replica now compares the file with the value that `init` put in the cluster key. It writes a higher value to [the record](../the-longest-ttl.md) first, as `set-limit` does.
Away from the record, it founds the cluster with the key's value. If the file's value is lower, the key's becomes the logged ceiling, and from cluster version 3 the first wait outlasts the ceiling.

At first the raise was dropped in 1 run of 20. Five replicas replaced the record at once, and one read the old text with the new inode. The record is now read through one descriptor.

That fix (7b4a8e50) missed a founder that is also listed under `spares`, and is run by `tidelock spare`, as another independent test found. Both commands now start a replica through one function. `tests/faults/spares.py founders` shows it.

**Cost.** On several machines, such a raise counts only if the first leader runs beside the record. Otherwise it takes `set-limit`. A cluster with no founder waits for the value that `init` announced, though the file has a lower one.
A replica cannot tell here whether this is its first start, so a higher value in its file lengthens the record later too.

**Tests.** `Init.NewKeysWaitOutAMaxTtlThatWasRaised…`, `Init.ARaiseBeforeTheFirstStart…` and `Init.AMaxTtlThatIsLowered…`.
