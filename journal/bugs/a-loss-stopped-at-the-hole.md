# `accept-loss` read a damaged disk only up to its first hole

**Found by** an independent test of repairs together with the other recoveries.

**How it showed.** Of three disks, two were gone and the third had one bad byte, so no peer could repair it. A cordon and a revocation had been confirmed after the damaged entry, and both could still be read there.
After `accept-loss` the name had no cordon, and `confirm-principal` revived the revoked key (O8, D50). `shorten-wait` accepted a minute, though the disk had a lease of nine (N60). Nothing was listed as held.

**Cause.** A start replays a journal up to the first damage, and a [tail](a-cordon-beyond-the-sync-point.md) was read from that log. Only the [repair](../repairing-holes.md) read on. The two were built side by side.

**Fix.** Whatever can be read beyond the hole is part of the tail. The command asks each lost replica for one, even if its log seems short or empty. The entries are those that the repair already has in memory.

| option | verdict |
|---|---|
| Refuse while a repair is under way. | A repair that no peer can finish is just when the operator needs the command. |
| Execute the entries beyond the hole. | Their results depend on the missing ones. |
| **Hold what they mention.** | Chosen. It is the rule for every other write in doubt, and needs no new message. |

**Costs.** As with `halt_at_slot`, every name and principal that was changed since the hole is held. An entry that the hole hides, or that only a damaged snapshot had, is still lost. A damaged replica of 0.4.0 reports nothing.
A disk of another set whose damage hides its birth can cause needless holds.

**A second find.** A repaired replica starts again in the same process, and it did so with the keys that it had read at its first start. If those had been retired meanwhile, it exited, and called the current key file an old copy.
It now reads its files again, as any start does.

**Tests.** `tests/faults/repairs.py`. Both cases of a loss, and the one of a rotation, failed before the fix.

**An independent reader** read the fix, ran nothing, and found no wrong hold. The reader found two narrow cases. If the hole hid a raise of `max_ttl`, the longer leases after it counted as refused, so `shorten-wait` did not know of them. Now any TTL beyond a hole counts.
The other was that of several configurations beyond the hole only the last was read, so a limit that one lowered and the next raised was not held at the lower value.

## The rest of that kind

The mistake was to treat the disk as one log with a gap. **A hole can hide a change of view,** so what follows it may be another log. A second reader looked for every use of that assumption, and ran each case.

| case in `repairs.py` | what went wrong | now |
|---|---|---|
| `loss-after-two-limits` | Only the last configuration was read. Reading it also promoted the last one before the hole to "saved", though a view may have barred that one. | A tail has any number of doubted configurations, and nothing beyond a hole proves one saved. |
| `loss-after-a-new-view` | Entries were read only from the slot at which the replayed log ends. If that log ended in a deposed leader's tail, the next view's entries in the same slots were skipped. A confirmed cordon was lost, and `shorten-wait` accepted a minute beside a lease of nine, in 4 runs of 4. | Every readable entry that the replayed log lacks is read, by its digest and not by its slot. |
| `loss-after-a-removal` | The replicas were those of the latest view that a replayed log shows. With an outdated file, a replica that was removed after the hole came back as a voter (M4). | A silent replica that a later configuration lacks stays removed. |

| option | verdict |
|---|---|
| Let an unbroken chain of digests beyond the hole prove a configuration saved. | It would spare some holds. But a disk of another set, whose damage hides its birth, could then replace the limits and members, and not only lower them. |
| Take the whole group from a configuration beyond the hole. | The command has counted its majority among the earlier members, and its file has no address for an added one. For the same reason a removed replica that answers stays a member. |
| Refuse until the file has that change. | A spare's change is in no file, and nothing else can recover this cluster. |

The same reader checked two tests of 1262ced5. `loss-after-a-raise` replaced nothing, and fails in 2 runs of 2 with its fix taken out. `second-set-rolled-back` keeps its verdict, and this release still makes and starts the second set;
only the first set and the keys are now 0.4.0's, without which that release could not open the disks.
