# A restore missed a raise of `max_ttl`

**Found by:** two independent tests, of the operator's tools and of upgrades.

**How it showed.** After a backup, `set-limit` raised `max_ttl` to 40 s, and a client took such a lease. All disks were lost. The restored cluster waited 10 s, and the lease had two holders for 27 s (B1, D36, U4).
In one test `restore` ran on another machine. In the other it ran where `set-limit` had, but the operator had edited the file's `max_ttl` before the raise, and put it back later.

**Cause.** Only a record on one machine told a backup of the raise, and it was not written if the file's `max_ttl` was as high.

**Fix.** A cluster has one record, which every raise must write, and of which no copy counts. Without it, `restore` and `accept-loss` grant nothing until `shorten-wait` states the longest TTL. [The options, and a fix that was undone](../the-longest-ttl.md).

**A sibling.** A restore into a file with a higher `max_ttl` was a raise too, which a second restore of that backup would miss. It now goes into the record, and is ignored where there is none.

**Cost.** A recovery on another machine, or of a cluster that an earlier release made, needs one more command. A raise there needs `--record-is-gone`. No format changed.

**Tests.** `Restoring.ElsewhereGrantsNothing…`, `Restoring.TrustsNoRecord…`, `Restoring.CanTrustTheRecord…`, `Restoring.WhereMaxTtlWasRaised…`, `Restoring.AllowsNoLongerLease…` and `AcceptLoss.FromUnprovenDisks…`.

**What is left.** The record is stale after a false `--record-is-gone`, a raise by 0.3.0's command, or a rollback of its whole volume. It is then the same file as if nothing had been raised. `Restoring.OutlastsARaiseThat…` is expected to fail.
