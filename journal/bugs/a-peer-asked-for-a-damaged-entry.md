# A replica exited when a peer asked for a damaged entry

**Found by** [an independent reader](review-of-the-staged-core.md).

**How it showed.** A laggard asked for an entry that had left memory, and was damaged on the disk. The replica exited, though its state was sound, and came back `lost` (D23, P5b).

**Cause.** Reading an entry back threw the same error for a peer as for the replica's own executor, which cannot do without it.

**Fix.** The peer gets no answer. The replica takes a snapshot, as it does when a chunk of its snapshot is damaged, and trims its log past the damage. The laggard gets the entry elsewhere, or fetches a snapshot.
A replica that needs the entry to rebuild its own state still exits.

**Cost.** One snapshot.

**Test.** `Disks.DamageToALogThatHasLeftMemory…`.

## Still open

**Found by** an independent test of the core. A leader with one damaged entry, or a damaged snapshot, and two laggards answered nothing for 30 s, and changed views 69 times (P5b, D23). They served once a fourth replica returned.
0.3.0 stands still too. Neither `status` nor the log names the damage (D27).

**Cause.** The leader has executed slots that were stamped after its majority died. It may publish a snapshot of that state only once those slots are saved, which takes the laggards' votes, and they need the snapshot.
Undoing those slots does not help, since the leader would rebuild its state from the damaged files. A follower executes only saved slots, so it can take the snapshot, unless it leads first.

**What a fix would take.** Laggards would have to fetch a snapshot of unsaved state, and vote on it. Every rule of recovery and of view changes takes a snapshot to be saved, and a later view may drop those slots. That needs a change of the protocol and of its model, and was not tried.

**Test.** `Standstill.TwoLaggardsCatchUp…` is expected to fail. It has a damaged snapshot, and passes without the damage.
