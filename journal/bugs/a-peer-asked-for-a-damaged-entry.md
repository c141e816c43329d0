# A replica exited when a peer asked for a damaged entry

**Found by** [an independent reader](review-of-the-staged-core.md).

**How it showed.** A laggard asked for an entry that had left memory, and was damaged on the disk. The replica exited, though its state was sound, and came back `lost` (D23, P5b).

**Cause.** Reading an entry back threw the same error for a peer as for the replica's own executor, which cannot do without it.

**Fix.** The peer gets no answer. The replica takes a snapshot, as it does when a chunk of its snapshot is damaged, and trims its log past the damage. The laggard gets the entry elsewhere, or fetches a snapshot.
A replica that needs the entry to rebuild its own state still exits.

**Cost.** One snapshot.

**Test.** `Disks.DamageToALogThatHasLeftMemory…`.
