# A clean stop outlives a reboot

## The problem

With a zone of two replicas cut off, recreating one other pod stopped the service until the zone returned, because the pod's marker was gone. etcd served again in 0.2 s.
A "stopped cleanly" flag on the disk proves nothing: an image taken during the stop has it too, and can be put back after the disk has voted again.

## What no design can have

Call the live replicas A, B and C, and the lost zone D and E. Compare two runs, which both begin with C's clean stop.

1. C reboots. A, B and C should serve.
2. C restarts with its marker, while A and B are cut off and D and E are back. C, D and E save a write. Then C's image is put back, and the partition flips.

A, B and C see the same in both. So if run 1 serves, C, D and E must wait in run 2, although 2b3d9dc served there. Spin finds this run as `NoVoucherWithMarker`.
That price is why a disk is parked only when its stop halts the service anyway. For the same reason a stop in a healthy group cannot be made good by *any* two peers.

## Options

All but the last were rejected on paper.

| option | why not |
|---|---|
| Peers keep a one-time token, which the rebooted replica spends. A restart with the marker voids it at any one peer. | This was the starting idea. "The token is gone" does not say who spent it, so a clone and its original both became verified. Mending that needs the tokens in the peers' markers, whose layout 0.2.0 shares, and three new exchanges. |
| The stop hands the marker to the peers, and deletes it. | A restart of all three processes would then be a power cut. |
| The record is a file beside the journal. | The marker does not cover it, so an image without the file votes unannounced, and an image with it then counts. |
| **The disk promises never to vote again under its copy name.** | Chosen. The [copy name](bugs/copies-that-voted-twice.md) already is a one-time token, which the peers keep on disk. The stop sends no message. |

Two holes turned up while writing the rules. Witnesses were a count, so D and E could witness a view that A and B had only promised (`AnyWitnesses`).
And a view that failed after renaming the disk would have left it unproven until the zone returned; reserved names mend that (`ResumesAfterFailedView`).

The model found a third, at its larger bounds, after the code was written. We had let a parked disk witness nothing, like any unproven one. But it can help to form a later view, which an unproven disk cannot.
So a view of all three disks verified a clone with one witness, while the original and the parked disk formed the next view without its write (`ParkedDiskIsNoWitness`).
The first model cloned only parked disks, which hid the shortest form of that run.

## Invariants

1. Once a write with vouchers is synced, that disk casts no vote until `Ledger::admit`, which takes a new copy name. Every write in between repeats the vouchers, and the marker follows those writes.
2. The vouchers and the disk's place were a majority of the saved membership at the stop.
3. Before a place votes under a new name, a voucher has installed that view, or all its vouchers have promised it and are neither verified nor parked.
4. A quorum for a disk without a marker has all its vouchers, and a quorum for the one disk with the marker has at least one. So any two such quorums meet, in a voucher or in that marker.
5. A reserved name is given only to a disk whose name is current, and only its marker (name + 1) or its process (the incarnation) can claim it.
6. Short of a majority of votes, a view verifies nobody until every verified and every parked disk of its quorum has synced it. A view that needs a parked disk opens a dated session and checks the markers, like any view from unproven disks.
7. Nothing is parked, and no `PromiseWithEvidence` is sent, below cluster version 2.
8. The pre-vote calls a parked or trusting disk verified. No safety rests on the pre-vote.

Two parked disks among five replicas, and a fourth view, were not searched to the end. The model has no changes of members, lost disks or accepted losses. For members the argument is that the first change is saved by a majority that has a voucher.
An accepted loss ends the parking.

## Results

With two of five replicas killed, each of the others got SIGTERM, lost its marker and restarted, twelve times in all, on loopback with default settings and a load average above 100.
A stop took 9 to 52 ms. From starting the replica to the end of a `tidelock acquire` took 124 to 324 ms. Before, the same steps served nothing until a killed replica returned.

600 seeds of `CleanStops.*` (25 restarts each, with rollbacks and clones) changed no saved slot. [A review](bugs/review-of-clean-stops.md) added them to the general nemesis.
A flaw that lets an unproven disk vouch needs five replicas and two rollbacks; Spin had not found its counterexample after five minutes, so a unit test holds that rule.

## What still waits

- Two replicas of a bare majority that reboot together. Each would have to vouch for the other.
- A rebooted replica that crashes between its vouchers' installing the view and its own verification. Nobody can know that it did not vote.
- A stop in the first 0.4 s of the outage, or while a lost replica is up: the stopping replica takes who is up from the sequencer's stamps and [its peers' answers](bugs/no-parking-without-a-sequencer.md).

## Trusting synced disks

The setting is in each replica's file, and a quorum may rely on it only if a whole majority has it. In the log it would be on the very disks that it vouches for:
an image from before it was turned off would turn it on again. One stray file does nothing. A trusted disk is still renamed by a view, so the rules for clones are unchanged.

## A deleted marker

6e933653 had already made the replica put it back (`RealDisk.PutsBackAMarker…`), so nothing changed here.
