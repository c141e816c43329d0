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

## A change of the members beyond the hole

The table above left a known issue: an added replica was left out, and a removed one stayed if it answered or if only two others were left. All three objections came from one fact. **The command learned of the change only from the tails, after it had counted its majority and called its roll.**

So it now asks first. Each damaged replica reports the newest member list beyond its damage (`ReadMembersBeyondDamage`), which changes nothing and needs no confirmation. If that list is newer, the command surveys again with it (`LossRoll`), until no disk has a newer one.

| question | answer |
|---|---|
| Whose majority? | That of the later members. |
| Who is on the roll? | The earlier members and the later ones. An added replica was not called before, though it may have had the latest data, or have been serving. |
| The servers' files lack the change. | Either list's addresses pass the roll call, and so does a file from a change in between, as an added server has. The first snapshot brings the list to the rest. |
| No file has an added replica, and the majority needs it. | A refusal writes `later-members.toml`, from which it can start. |
| A removed replica answers. | It takes the order and reports its tail, and then exits. |
| It has the only disk. | It stays a voter until the others have its snapshot, and the command then removes it again. The command says so first, in case it dies. |

| option | verdict |
|---|---|
| Have the damaged replica gossip the list. | Every command would follow it with no new code. But the change may be unsaved, a removed server exits on such news, and the rest start no view without it. That must not happen before the operator confirms. |
| Write the change to the operator's own file, and refuse. | The same, once that file is copied around. And a removed replica's disk could then not be the source. |
| Make the changes again after the recovery. | The command can die first, and the majority of the earlier members may be long gone. |

**Cost.** The last such change may have been barred, and is kept all the same, as in an election. A disk of another set whose damage hides its birth can propose its members. The offer names every added and removed server, so the operator can empty that disk first.

**Tests.** In `repairs.py`: `loss-beside-a-removed-replica`, `loss-after-an-addition`, `loss-beside-an-added-replica`, `loss-after-a-spare` and `loss-from-a-removed-replica`.
