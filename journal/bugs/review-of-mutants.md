# The mutants and planted bugs that changed between deb9149 and 0053776

By a reader who wrote none of them. 18 mutants were added, 28 changed and none removed. Every patch applies, and at 0053776 each of those 46 was caught by the test that it names.

A mutant that is refreshed by deleting a whole new line can remove a second rule with the first. It is then still caught, but no longer shows that the first rule is tested.
Four had grown in that way. Each was run again with only its own rule removed, and **its test caught none of the four.**

| mutant | what else it removed | verdict |
|---|---|---|
| `time-through-overload` | the stop of lease time while no client calls | **Weaker; mended.** Other stories do catch the narrow bug, and it now names one. |
| `backoffs-do-not-add-up` | the longest backoff after a second lost election | **Weaker; mended.** No unit test and no story of failovers caught the narrow bug. `Backoff.*` does. |
| `histories-share-views`, `snapshot-of-any-history` | the comparison of births | **Weaker; [mended later](review-of-disks.md).** Each history now has a birth of its own, so either comparison stops these stories, and the mutant must remove both. `sets-of-disks-mix` removes one of the births' alone. No unit test and no story of losses needs the origins'. They may still matter to a log with no birth. |
| `no-floor-beside-empty-disks` | the floor of every first session | Broader, but the old exception for a new cluster is gone, and this brings it back. |
| `no-confirming-round` | nothing; it names another story | As strict; see [review-of-copies](review-of-copies.md). |
| the other 22 | nothing; their lines moved | As strict. |
| the 18 new ones | | Stricter. |

`tests/planted` only follows the interfaces: it runs under `run_daemon`, passes its arguments as strings, and forwards `wait_out_predecessor`. No planted bug and no expectation changed, so it is as strict.

## At 13d3a13

`make mutants` caught 160 of 162. The other two were mended, and each was then run alone, and caught.

- `snapshots-without-results` no longer compiled: its context had changed, and `patch` put its one line in another function. `--check` does not see that. The bug and its test are the same.
- `time-through-outages` passed `LeaseTime.CountsATenthOfASecondOfAnOutageAtMost`, which is unchanged. Why a pause of all replicas no longer shows it was not traced.
  It fails eleven cases of `OutageWithManySessions`, for taking over 100 ms from a lease, and it now names `LeaseTime.StandsStillWhileEarlyRenewalsKeepBeingLost`, which it fails in the same way. Its change to the code is the same.

## A run at f1f8f141

We ran 238 of the 250 mutants, and compiled most patched files without the optimizer. 227 were caught at once.

- Seven no longer compiled. In at least two, `patch` had used its fuzz to put a hunk that only adds lines into the wrong function, so such a patch now gets no fuzz. All seven are caught once refitted.
- Three survived, and each now has a test that catches it: `mirror-ready-too-soon`, `push-ignores-lost-rights` and `donor-blamed-for-own-pace`.
- `journal-frame-gains-a-field` still survives, so `make mutants` fails. It adds its field to `FrameHead`, but the disk now gets `StoredHead`, so it plants no bug until it is refitted.

We did not run the other twelve, whose tests read a real clock, or `away-disk-promises`, which is newer.
