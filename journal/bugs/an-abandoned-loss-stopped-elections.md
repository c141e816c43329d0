# An interrupted `accept-loss` kept the other disks from electing a leader

**Found by** an independent test (histories-7 of deb9149, whose set-up began to fail).

**How it showed.** The command reached one disk, and all servers restarted. The other four had three verified disks, but every candidacy failed, in 14 of 14 runs. With that one replica down, they served.

**Cause.** The first snapshot has a member list whose version is the origin, so that it outranks any that the lost writes made. Its replica gossiped that as a committed list.
A candidate starts no view from a log with an earlier list than one that it has heard to be committed, so it refuted every log of the old history. The same news could make a server exit that only the old history had added, and `members --save` could write it to a file.

**The rule.** An accepted loss has only proposed its list until its history commits a session (`NewsRank::is_committed`). Until then only the replicas that are entering that history follow it, since they may need the source's address. No election, sequencer or command counts by it.
A second run that goes on from such a snapshot asks its replica for the list, and treats that as it does a list beyond damage.

**Cost.** No format changes. A server of 0.5.0 still believes the list.

**Test.** `second_losses.py overtaken`.

**Wrong guesses.** We first suspected the count of trust and the markers, since one of the four disks was unproven. But with three verified disks neither is consulted, which left only the test of the members.
`AcceptedLoss.AHistoryThatOneDiskHasEnteredNeverDisturbsTheOldOne` tells this very story and passed, because the simulator's first snapshot has no member list, and its servers do not gossip.
Sending no news at all looked simpler, but a replica cannot fetch from a source whose address only the new list has.
