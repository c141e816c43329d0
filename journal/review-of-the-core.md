# A second reading of the fixes to the lapse, far newcomers and cold starts

**Found.** All three came with the fixes; the first two stories pass at 0053776.

- [A repeated vote passed for a new one](very-slow-disks.md#a-repeated-vote-passed-for-a-new-one), so a session could outlast the wait of an accepted loss.
- [Two laggards waited for one slow replica](failovers-in-overload.md#a-cold-start-had-two-elections) in a cold start.
- `status` and `accept-loss` took a long replay for a quorum that cannot elect.

**What held,** in scratch stories:

- **A far newcomer's early promise.** Eight faults at each of eight moments after the question: the leader dies, restarts, pauses or hands over; the old machine returns; the newcomer reboots; the sequencer dies.
  The questions were then replayed. The place always voted again, the lease was kept, and views stopped. By reading: a view names its leader's incarnation, so a restart cannot reuse it,
  and an answer to round 0 is never confirmed, so it counts in no quorum.
- **Cold starts** with two laggards, and one-way links, a hung disk, wiped disks or crash loops. By reading: whoever has the highest sync point is no laggard, and any quorum holds every saved slot, so one becomes ready.
- **Slow disks** of 6 to 9.5 s, equal, unequal or only three of them, through the loss of the leader, the sequencer or both.
- **The new fields** decode within bounds and are clamped where they are used. The largest `Votes` has about 1,100 of 1,388 bytes.
- **`listed`** is set wherever the list changes, and a listed entry implies a divisor above zero.
- **The models** take the lapse as given, and are unchanged. The first bug made that assumption false.

**Tests.** `…NineSeconds…` and `FarNewcomersTakeOneViewEach…` fail at 0053776, for their bugs' reasons. Each mutant of the lapse, far newcomers and cold starts is caught.
`repeated-vote-has-no-age` replaces `upheld-without-a-save`, whose line is gone: now that votes have an age, hung disks uphold nothing with or without it.
