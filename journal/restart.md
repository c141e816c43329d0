# How a replica that may have forgotten gets its vote back

**Problem.** A replica that loses its disk, or gets an old one back, may have a vote or a promise
still in flight. Either can complete a quorum that its sender no longer honours (Michael et al.,
DISC 2017). And no disk can show that it is not an old copy.

**Options** (reasoned about; only the last was built).

1. A barrier through the sequencer, and lists of incarnations in every promise. This was the starting
   design. It needs three mechanisms (barrier, lists, a separate rule after a power cut), and the
   lists have no obvious bound.
2. Replace the lists by one number for each replica: the view that last admitted it. Bounded, but
   wrong. A failed proposal with a high number, known only to the replica's former self, makes its
   stale promise look newer than the admission that it should lose to.
3. Ask twice. A promise counts only if the same process repeats it in a round that began after it
   first answered. All counted promises then stood at one moment, so any later recovery meets one of
   them. The same round shows that the view began after a returning replica restarted, so installing
   that view can verify it. Nothing is stored.

**Choice.** The third: one mechanism for a wipe, a rollback and a power cut. It costs every view
change one more round trip (no sync), and a returning *unverified* replica costs the group one view
change under the same leader, once it has caught up. A mere process crash costs nothing, because the
marker proves that the disk is current. The argument takes a replica's former selves to be dead; a replaced
machine need not be, so a lost disk also needs a new [generation](generations.md).

**A hole in the starting quorum rule.** `r - min(u, 2) >= 3` lets five unverified replicas start a
view even when three of them are visibly empty, and so lose saved writes without a word. Replicas
that *know* that they have forgotten now count as lost, use up the allowance of two, and never count
towards the majority (`TrustCount`).

**Undo.** A deposed leader does not keep an undo log. It rebuilds from its snapshot and log, as after
a restart, a little at each turn and while it goes on voting. That costs the request path nothing,
and it is rare: the new view's log nearly always extends what the old leader executed.
