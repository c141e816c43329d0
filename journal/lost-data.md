# Never destroying the only copy, and going on when it is gone

All the options here were reasoned about, and only the chosen ones were built.

## A start on the wrong directory

**Problem.** A replica that started on an empty directory wrote "lost" into its machine's marker. When the real
volume was mounted, recovery believed the marker and erased the log. A power cut and a late mount did that to all five.

1. Name the marker after a random identity of the disk. That cures the empty directory, but a start on an old *copy* has
   the same identity, and would still condemn the original.
2. **Only a verified replica moves the marker.** The marker exists to prove that no vote was forgotten, and an unverified
   replica gives none. This needs no identity, and the marker no longer holds a trust.

A lost disk now keeps its log, because recovery returns the state after some whole write, which is no worse than an old copy.
**That guess had an exception:** if a fetched snapshot is corrupt, the entries that it superseded are back in the log. Such a
disk keeps its entries, but not its last normal view or its sync point.

The first fix looked for a corrupt snapshot file, and so missed one that was deleted, emptied or rolled back. Those leave no
trace, and the disk even passed for verified. Now **every frame names the snapshot's slot that it relies on,** for a few bytes a
write. Distrusting every lost disk's sync point would not have done, because this disk was not known to be lost. The price: a
replica whose own newest snapshot is deleted counts as lost, even if its journal alone would have been enough.

## A former machine in a quorum

**Problem.** The quorum formula trusts unproven disks more for each disk that is known to be lost. A returning former machine
counted as lost, though its successor was intact and merely down.

It now counts as absent. **The price:** if the successor is gone and the group needs that place, an operator must start an
empty replica there. The first version did the same to disks from a second `init`, and 50 of 798 seeds then waited for ever; each
of the five that were read had such a disk. Those disks have never held a place, so they still count as lost. The simulator's operator
now empties a former holder, but only when more than f replicas may be unverified.

## Accepting a loss

`vouch` has since been replaced; see [remedies](remedies.md).

**Problem.** After `vouch --saved-writes-may-be-lost` the group went on from whatever log was left. It issued token 1 again,
granted a name whose holder still believed, and ignored its sequencers, which knew a later session than the log.

1. Remove the flag, and leave only `restore`. That is the least code, but every runner then needs a new key, although two disks
   may still know all the principals.
2. A log entry that raises the tokens and starts the wait. A disk that returns with the lost writes would then have another
   saved entry in the same slot, and every rule that trusts a sync point would need an exception.
3. **A new history,** from a snapshot at a slot above any that was used. Returning disks are then laggards, and need no new rule.
   The snapshot, the token floor and the wait are [a restore's](restore.md), from the same code.

**Cost.** From then on slots, sessions and views take 8 bytes each on the wire. Keys are kept, so a lost revocation is undone, and
a lost new principal's key can be issued again. The runbook says what to repeat.

## Replayed orders

**Problem.** The seal keeps a replay window for 16 operators, and every command is a new one.

Letting `vouch` name the promised view would cure one order, and that view changes constantly while candidacies fail. Instead
**each report brings a challenge,** which the next order must repeat within 5 s, and which any order that can change something
voids. Commands already repeated their orders until a report showed the effect, so none of them changed.
