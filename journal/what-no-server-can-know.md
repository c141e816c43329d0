# What no server can know

Each case below has a twin: another run in which every running server and command sees exactly the same, and in which a promise makes it serve. So no rule can refuse one
and keep the promise in the other. Each has a test that is expected to fail, and a line in the [known issues](../README.md#known-issues). The tokens keep growing, except in the last, and beside old servers that never stop for 10 s.
An independent reader [tried to refute each argument](review-of-histories.md), and broke one, of which little is left.

**Three disks forget unnoticed.** After a power cut, two empty disks, two that were behind, and an old copy answer. In the twin the copy is current, since the last
write never happened. P1c and P1d make the twin serve with its leases. Only ending every lease at every power cut would be safe. Files that are overwritten in place on three
replicas are the same case. So are three volumes that are mounted late, if the power then fails; if it does not, the markers stop the group, and
[the runbook](../docs/runbook.md#a-disk-is-full-corrupt-or-lost) gets every lease back (`mounts_test.py`). Refusing an empty mount point would break D25, since that is how a disk is replaced.

**Old servers beside an accepted loss or a restore.** The old majority sees what it would see if the missing replicas were merely down, and P5b makes it serve. The new side sees what it
would see if the old were dead, which is what the command is for. It was narrowed: sessions lapse, and `restore` asks at every address that it can know.

**A `shorten-wait` that is too short.** If only the lost writes knew of the longest lease, the twin is the run in which it was never granted, and the operator's word is true. It was narrowed to
that case: a lease that the remaining disks or the backup know refutes the word.

**A new cluster beside old holders.** If a founder ran with another marker, its image and the note that `init` left are just as they were before its first start, which must grant at once.
[Other images wait](images-of-a-founder.md). A cluster with new keys shares nothing with its predecessor, so no wait that it could choose is sure to be long enough, and `--first` is only the operator's word. It was narrowed: it
waits its own `max_ttl`, and under the same keys that cannot change.

**Two wrong clocks.** With three replicas up, two clocks that are a day ahead look like a day that has passed and one clock that is behind. The first must not move the tokens, and the second must
(D37). If the disks that know those tokens are then lost, and the sequencers restart, nothing is left that knows how high they were. `accept-loss` already refuses while any replica or sequencer does.

Counting the sequencers' dates too was worked through, and not built. It mends two wrong replicas, but a sequencer often shares a machine, and so a clock, with a replica. One wrong
machine would then have two or three votes of four or five, and break the promise for one wrong date, which holds today.
