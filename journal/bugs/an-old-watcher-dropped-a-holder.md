# A watcher of 0.2.0 dropped a live holder

**Found by:** an independent test of upgrades.

**How it showed.** After a new client's `set-value`, a copy that was kept with the library of 0.2.0 showed a held name as free. An adoption that keeps its token did the same, also to a gang's members, and a cordon's new reason made the cordon vanish.

**Cause.** Cluster version 2 records these as changes that replace their own token. Release 0.2.0 never gave such a change, so a watcher could rightly add `token` and then drop `replaces`.

**The fix.** A frontend knows which clients speak the protocol of 0.2.0. It sends them such a change with no `replaces`. The lease machine could not do that: a `Watch` may be logged, and newer libraries send it too.

**Siblings that we left.**

- No old request can get a new kind of result or failure. The library of 0.2.0 ignores the notice `RenewNow`.
- A gang's member looks like any holder.
- A cordon is a holder with a limit of 0, which 0.2.0 never gave. But that is documented, and it shows the name as taken, which is right.

**The cost.** A frontend decodes each answer to an old client once more. An old watcher cannot tell an update from a grant, except that it knows the token. A frontend of 0.3.0 still has the bug.

**The test** is `tests/faults/old_watcher.py`.
