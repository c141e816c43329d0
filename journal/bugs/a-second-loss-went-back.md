# A second `accept-loss` overwrote the best disk

**Found by** an independent test (operators-1). K2 and the lead about `rival-time` are of the same kind.

**How it showed.** Two disks were left, and one had been down for the last 502 writes. The first run reached only the good disk, and exited 4. The second exited 0 with 0 of 500 confirmed records.
A deleted record was back, a space was gone, and no file mentioned either. A `backup` between the runs also took the stale disk.

**Cause.** A first snapshot's slot is a date, so it says nothing of how much the disk holds. Both commands therefore ranked it below every other disk, each with its own code. The opposite order is wrong too: the old history may have served on.

**The rule.** A first snapshot names the log that it was made from: that history's birth, and the slot. Until its own history has had a view, it ranks as that log. `admin/recovery/disk_rank.h` has the one ranking, and says whether the source is known to have all that another disk has.

| the other disk | `accept-loss` |
|---|---|
| is of the same log, and not ahead | replaces it, and lists its tail |
| is of a history that ended before the source's began | replaces it: that loss was accepted then |
| cannot be compared, and has records | refuses, until the operator has moved one side's directories away |
| cannot be compared, and has none | replaces it, and names it in the warning and in the list |

The list and the file now also have each change of a space and of a rival time, and the list names the file of an unfinished run.

**Where the two numbers are kept.** A disaster can come before `finalize`, so 0.5.0 must read the snapshot.

| option | verdict |
|---|---|
| New fields in the snapshot's header | They would need cluster version 5, and leave version 4 with the bug. |
| Decide by dates alone | A disk that was silent in the first run can be ahead without having served since. And a view that failed gives a later date to a disk that knows less. |
| The session's `sequencer` field | Zero means that the session has no owner. |
| **The prefix's last no-op, and its digest** | Chosen. Any slot below the origin is a valid last no-op, and the digest only has to be random. |
| List the differences of a disk that cannot be compared | Its deletes show only against the source's whole state, and a tail moves at about 7 MB a second. A refusal loses nothing. |

A first snapshot of 0.5.0 names no log, so it cannot be compared with one. A snapshot that is not the source also passes on the anchors that it waits out, since the log that had them is gone (review-b5).

**Costs.** One more manual step if a disk of another history has records. New replicas do not obey the `accept-loss` of 0.5.0, and every replica of 0.5.0 must first be restarted on this release.
A source that had led may keep a rival time from its tail, so that write is [never reported as not executed](a-cordon-that-was-not-executed.md).

**Tests.** `second_losses.py best-disk`, `overtaken`, `other-history` and `listed`; `DiskRank.*`; `log_tails.py earlier-release`; `second_losses.py anchor`.

**Wrong guesses.** We let a first snapshot of 0.5.0 supersede any disk whose generation differed from its own record, since a run draws new ones for the disks that it weighs. But a stale source also has an old generation for a disk that was admitted later, and an independent test lost 500 records that way (review-b4).
We also left the mixed releases working. The ranking is in the command and the count of anchors in the source, so an old one of either brought its bug back (review-b1, review-b2).
The refusal of old replicas then spared those whose log ended at slot 0, as empty. A log that is damaged from its start ends there too (review-d5, `log_tails.py earlier-and-damaged`).
We then spared only those that also reported no `lacks`. A replica reports that only while it fetches: never if its journal's end is damaged too, and not in its first 200 ms. A second client got a lock 9 to 13 s into its 120 s (review-e1, `earlier-and-damaged-twice`).
The status of 0.5.0 shows an empty disk as lost, like a damaged one. So no exemption is left: the command refuses beside any old replica that answers, and the operator restarts the empty ones too. `earlier-release` now does that, and gives the first snapshot to old replicas after the loss.

The independent test's `cut` case passed as soon as the others' orders were renewed, because they then finished the first run by themselves. It never reached the ranking. `best-disk` kills every server between the runs.
