# Exit 3 after a grant that came too late

**Found by** an independent comparison of the documents.

**How it showed.** `acquire` exited 3, which means that nothing was done (D22), as `too_late` or `stale_grant`. But the service had made a grant, which watchers saw and rivals waited for.

**Cause.** The table of exit codes went by what the caller holds, and not by what took effect.

**Fix.** Both codes exit 4.

**Cost.** A script that tries again only after exit 3 no longer does so after a late grant.

**Test.** `test_a_grant_that_came_too_late_is_not_reported_as_nothing_done`.
