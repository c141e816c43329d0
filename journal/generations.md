# Keeping a replaced machine from voting

**Problem.** The roster argument takes a replica's former selves to be dead: they may have messages in
flight, but they send no new ones. A replaced machine need not be dead, and its marker rightly says
that its disk is current. Then the new machine helps the leader and one follower to save a write,
and the old one forms a view with the other two, which never saw it. The story
`TheOldMachineDoesNotOutvoteWhatTheNewOneHelpedToSave` is that case.

**Options** (reasoned about; only the last was built).

1. A generation in the configuration, which servers check on each datagram. Files change one at a
   time and can be rolled back, so nobody knows when enough servers check. And an operator who only
   changes the address has no protection.
2. The same number, kept on disk and spread with promises. That is safe, but still has to be typed.
3. A lost replica claims a higher number for itself, and everyone keeps the highest. A late claim from
   a dead process could then unseat a healthy successor: the flaw of option 2 in `restart.md`.
4. The number is part of the view, and is chosen like the log: from the highest last normal view. A
   failed proposal then vanishes, and no operator is involved.

**Why it is safe.** Say that view v raises place p's generation and is upheld by a majority M. The old
machine is not in M, since installing v makes it lost, and the new one is not yet verified.

- Views below v: M has promised v, so they save nothing more. What they did save is in v's log, by the
  roster argument as before: the newcomer was heard before v's deciding round began. If the old
  machine's promise was in that quorum, it was a truthful one.
- View v: the old machine cannot vote without installing it.
- Views above v: take the first to form that lacks the generation, and let u, at most v, be the first
  upheld view above its best log. Every promise that it counted comes from a holder whose generation
  was current until u, so they share a replica with the majority that upheld u. But that replica's
  last normal view is u or later, and would have been the best log. So there is no such view; all
  count the old machine's promise as lost, and make it lost if it installs them.

So the sequencers and clients need no new rule, and addresses play no part in safety.

**A wrong first design**, on paper. It verified the newcomer as it installed v, like any other on the
roster. But if only the leader and the newcomer install v, the old machine and two others can form a
view that knows nothing of it, and then both machines are verified. Hence *upheld*.

**Not unseating the innocent.** A raise makes the present holder lost, so a replayed message must not
cause one. The leader raises only for a replica that says that it is lost *and* has installed the
leader's present view, and only if the renewal finds no view in between.

**The simulator** got a fault in which a replica swaps between two machines, each keeping its disk and
marker. No seed broke a promise. Three of the first 3,000 failed for lack of progress: the trial had
counted a returned machine as verified when it chose a bare majority, and the group rightly refused.
The trial now counts it as suspect, and 9,000 seeds pass.

**Cost.** Eight bytes in each journal frame. A lost replica cannot lead, and waits for one more sync
message before it votes. One that returns during an election needs a renewal afterwards.

**Left open.** An unproven disk gets no new generation: after a power cut there is no majority to
uphold anything, and a failed raise would turn a mere reboot into a lost disk. So a *copied* data
directory still makes two machines of one generation; `tidelock replace` refuses one. The Spin models
do not have generations. The simulator does, but its two machines take turns and never run at once.
