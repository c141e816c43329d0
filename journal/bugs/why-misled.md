# `why` and `audit --name` said more than they knew

**Found by** independent tests (operators-4, operators-6, user-5, user-6, user-9, record-8), and by reading (K14).

The rule that was missing: an answer prints what was recorded, and says what it lacks.

| how it showed | cause | fix |
|---|---|---|
| A holder that set its value ten times filled all ten lines, nine of them "ended". | Each update began a new tenure. | A tenure is one token with one actor. It keeps its earlier values, so `--at` still shows the value of that time. |
| A revoked lease looked like a dead holder's, once its revocation had left the history. | Only the revocation's own change said so. | From cluster version 5 on, the release or expiry says so too. |
| After an outage of 6 s, `last_renewed` was 6 s late, so a dead holder seemed to have lived through it. | It was a date less a span of lease time. | The line has the recorded `unrenewed_ms`, and no date. |
| After a restore, an exclusive name showed two holders. | No `ended` means "still holds", and the first holder's end was in the gap. | It has `ended=unknown` and `last_seen`. |
| After `gzip` of an older file, a held name had no holder, and the command exited 0. | The recorder looked for its listing only when it began a file. It did not look for the files in between. | It looks at every sync. Every answer has `complete`, and an incomplete one with no holder exits 1. |
| By reading: in a mass expiry, `why` showed a holder that `get` did not. | The expiry's change waits for the sweep. | Such a lease has `ended=unknown`. |

**A wrong guess:** that `keeps_actor` marks every new value. The service sets it only if the update's actor differs from the holder's, to the second, so a value that is set in the second of the grant lacks it.
An update with the holder's own principal, host and second therefore counts as a value too.

**Rejected:** to let `preempted` mean "had been revoked" on an expiry, which needs no new record. Clients of 0.5.0 would report a preemption that never happened.

**Cost.** The end of a revoked lease takes up to three more bytes, and snapshots have one more kind of record. `why` makes one more read. Programs that read `last_renewed` must change.
On a cluster that has forgotten no change, `why` still says `complete=false` below ten holders, since a client cannot tell the first revision from a forgotten one.

**Tests.** `Trail.EveryLineIsTrue…` checks each line of 180 answers against a seeded record with values, adoptions, gaps and missing files.
`Trail.ARunningRecorderListsAgain…`, `Why.TheEndOfARevokedLease…`, `LeaseCommands.WhyHasOneLine…` and `LeaseCommands.WhyShowsEveryHolder…` have the other cases.

## Still open

Nothing records the date or the TTL of a lease's last renewal. `unrenewed_ms` is worked out from the deadline and the lease's own TTL, so it is off after a renewal that asked for another. `Why.AnExpiryCountsFromALastRenewal…` is expected to fail.

| option | verdict |
|---|---|
| A date in each claim | A renewal writes one cache line, which is full, and a snapshot in progress keeps only its old deadline. This would slow the commonest request. |
| The last few outages in the machine's state, to turn lease time into dates | Lanes run behind the router, so each would need its own copy, fed by every batch. It does nothing for the TTL. |
| An action in the log for each outage | Only principals that may read everything can list actions, and a flapping link would push out the operators' own. |

A watcher of a gang's member misses a holder that came and went before the member followed (K15). A member goes straight to its gang's present state, so the brief holder never has a token on it, and a change needs one. To issue those tokens late, a gang would have to keep each owner until every member had followed, with no bound on their number. Nobody has tried that. `DeferredChanges.AWatcherOfAMemberHears…` is expected to fail.
