# Keeping a replaced machine from voting

**Problem.** The roster argument takes a replica's former selves to be dead: they may have messages in
flight, but they send no new ones. A replaced machine need not be dead, and its marker rightly says
that its disk is current. Then the new machine helps the leader and one follower to save a write,
and the old one forms a view with the other two, which never saw it. The story
`TheOldMachineDoesNotOutvoteWhatTheNewOneHelpedToCommit` is that case.

**Options** (reasoned about; only the last was built).

1. A generation in the configuration, which servers check on each datagram. Files change one at a
   time and can be rolled back, so nobody knows when enough servers check. And an operator who only
   changes the address has no protection.
2. The same number, kept on disk and spread with promises. That is safe, but still has to be typed.
3. A lost replica claims a higher number for itself, and everyone keeps the highest. A late claim from
   a dead process could then unseat a healthy successor: the flaw of option 2 in `restart.md`.
4. The number (now a random name; see below) is part of the view, and is chosen like the log: from the highest last normal view. A
   failed proposal then vanishes, and no operator is involved.

**Why it is safe.** Say that view v raises place p's generation and is upheld by a majority M. The old
machine is not in M, since installing v stops its votes, and the new one is not yet verified.

- Views below v: M has promised v, so they save nothing more. What they did save is in v's log, by the
  roster argument as before: the newcomer was heard before v's deciding round began. If the old
  machine's promise was in that quorum, it was a truthful one.
- View v: the old machine cannot vote without installing it.
- Views above v: take the first to form that lacks the generation, and let u, at most v, be the first
  upheld view above its best log. Every promise that it counted comes from a holder whose generation
  was current until u, so they share a replica with the majority that upheld u. But that replica's
  last normal view is u or later, and would have been the best log. So there is no such view; all
  count the old machine's promise as lost, and stop its votes if it installs them.

So the sequencers and clients need no new rule, and addresses play no part in safety.

**A wrong first design**, on paper. It verified the newcomer as it installed v, like any other on the
roster. But if only the leader and the newcomer install v, the old machine and two others can form a
view that knows nothing of it, and then both machines are verified. Hence *upheld*.

**The simulator** got a fault in which a replica swaps between two machines, each keeping its disk and
marker. Its two machines take turns; in `spec/generations.pml` they run at once.

**Cost.** About 30 bytes in each journal frame. (With 64-bit generations it was 64, and four storage tests
that depend on a frame's size said so.) A lost replica cannot lead, and waits for one more sync message
before it votes. One that returns during an election needs a renewal afterwards.

## Not unseating the innocent

**Problem.** In 11 of a million seeds a verified replica lost its vote to a newcomer that had gone, and in
7 of those the group then stopped for good. The first fix, 05d3390, only narrowed that.

**What cannot be helped.** Some message makes the newcomer a voter, and its sender cannot know whether it
arrived. So if a newcomer is alive when its admission begins and then goes, the place may have voted for
things that the old machine never saw. That is one forgotten disk, and no further round changes it.

**What was our fault**, and is mended:

1. The leader admitted on a report from *before* the view, which may be older than the old machine's
   return. Now the newcomer must show up for the view itself. It says so at once and not after its sync,
   or a slow disk there would stall the service; the candidate waits half a timeout at most.
2. A disk that learned of a successor became lost for good, even if that view never counted, and at its
   next start it dropped its log. Now it is only *replaced*, by the generations of its last view.
3. A former machine that could not learn of its successor, since no view formed, still said "verified".
   `status` then blamed the network, and `vouch` refused. Both now compare the generations.

**Rejected**, on paper: counting a replaced disk as unproven. With two others lost the group would then go
on by itself, and rightly so if the successor never voted. If it did, a saved write is lost without a word.

**Measured**, with a scratch nemesis that does little but swap machines: 7 of 12,000 seeds fail with the
first rule taken out, and none of 50,000 with it. The simulator's account changed with the rule. It used to
take one vote in the newest view for proof that a returned machine was safe. Now, if a newcomer has applied
since, that view or a later one must have saved something, which is what `status` shows as serving.

## Copies, and a second `init`

**Problem.** Both made a disk that was unproven, not lost, and so got no new generation. Three fresh disks
could even pass for old copies, and start a view without what their predecessors had saved.

**Options** (reasoned about; the last three were built).

1. A new generation for every unproven disk too. After a power cut no majority can uphold it, so all five
   would have to install a view before anyone votes. And a second reboot at the wrong moment would turn a
   whole disk into a replaced one.
2. Take a directory that is found on another machine for lost. Then changing every address loses everything.
3. An identity drawn at the first view, which servers and clients pin. A client that starts later pins the
   impostor. The keys are already an identity that everyone pins, so it is enough that they begin only once.
4. Generations are random names and not counts, and `init` draws the first. A fresh disk is then replaced
   from the start, with no new rule.
5. A directory names its home, and anywhere else refuses to run.
6. `init` asks the replicas, and makes no disk under keys that are over a day old.

A copy that runs all the same was [dealt with later](bugs/copies-that-voted-twice.md). What remains is in [the guarantees](../docs/disks.md#copied-fresh-and-replaced-disks).
