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
The other remains. Of several configurations beyond the hole only the last is read, so a limit that one lowers and the next raises again is not held at the lower value.
