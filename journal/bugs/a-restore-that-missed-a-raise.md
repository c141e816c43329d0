# A restore missed a raise of `max_ttl`

**Found by:** two independent tests, of the operator's tools and of upgrades.

**How it showed.** After a backup, `set-limit` raised `max_ttl` to 40 s, and a client took such a lease. All disks were lost. The restored cluster waited 10 s, and the lease had two holders for 27 s (B1, D36, U4).
In one test `restore` ran on another machine. In the other it ran where `set-limit` had, but the operator had edited the file's `max_ttl` before the raise, and put it back later.

**Cause.** Only a record on one machine told a backup of the raise, and it was not written if the file's `max_ttl` was as high.

**Fix.** `set-limit` refuses to pass the highest `max_ttl` so far, unless the operator adds `--forgo-older-backups`. The record no longer depends on the file. [The options](../the-longest-ttl.md).

**A sibling.** A restore into a file with a higher `max_ttl` was a raise too, which a second restore of that backup would miss. The file's value now lengthens only the wait.

**Cost.** A script that raises `max_ttl` needs the flag, and a folder beside the key that it can write. No format changed.

**Tests.** `Restoring.ElsewhereOutlastsEveryLease…`, `Restoring.WhereMaxTtlWasRaised…` and `Restoring.AllowsNoLongerLease…`.

**What is left.** A backup that was given up, or that is older than a raise by release 0.3.0's command, is the same file as one after which nothing was raised. `Restoring.ElsewhereOutlastsALongerLeaseThough…` is expected to fail.
