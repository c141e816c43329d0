# Compacted at one front only

**Found by:** independent tests of the etcd front (public-4, etcd-5, etcd-10), and the known issue about watches after a loss (K11).

**How it showed.** A front stalled for 0.3 s while a client of another compacted at the newest revision. Its watches had kept up, but ended as compacted. Patroni 3.0.2 overlooks that message, so it never failed over again.
After a restore, a watch from the revision of a new read ended as compacted. And two compactions at one revision both succeeded.

**Cause.** One number, the floor, said both what a new request may name and what a front can still fetch. `Compact` gave the other fronts 100 ms. A restore made the floor equal to the revision, and etcd's compaction revision is the floor plus one.

**Fix.** From cluster version 5:
- `Compact` is the new write `Hide`. It raises the floor for everybody, but the space keeps the history until it needs the room, and serves it to a `Changes` that names its end, as a front's do. It fails if the floor is that high already.
- A space whose floor reaches its revision, by a restore or a native `compact`, draws a new revision.

At every version, a mirror forgets only when it passes the space's quota, so a watch that is working off a backlog is not cancelled either. A stream whose watch does lose its history ends, which Patroni notices.

| option | verdict |
|---|---|
| A longer delay | Any stall can be longer. |
| Keep the mark in a record | Every key belongs to the clients, and a `Compact` would make a revision. |
| List again, and compare with the old mirror | It misses a key that came and went. |
| Make the native `compact` lazy too | Its users call it to free the room. |
| Let the front name the floor plus one after a restore | The next write can get that very revision. |

**Tests.** `TestAWatchOutlivesACompactionWhileItsFrontIsStalled`, `TestAStreamEndsWhenOneOfItsWatchesHasLostItsHistory`, `TestOneOfSeveralCompactionsAtARevisionSucceeds`, `RecordStory.HiddenHistoryIsKeptOnlyForChangesThatNameTheirEnd`, `TheRevisionOfASpace.StaysAboveItsFloorFromVersion5`.

**Cost.** etcd's `Compact` frees no memory, in replicas or fronts. The quota still bounds both. A snapshot has a new kind of row for a space that hides history. At version 4 a front falls back to the old write and its delay, and a restore is as it was.
