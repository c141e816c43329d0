# Sessions lapsed faster than very slow disks could uphold them (open from 10 s)

**Found by:** the simulator, after the fix that makes sessions lapse.

**How it showed.** Every write took 6 s on all disks. Nothing was answered until they recovered, against P5. At deb9149, before sessions lapsed, calls took three writes.

**Cause.** A session lapsed 10 s after the last saved slot was *stamped* (`nopaxos/lapse.h`). That slot is up to two writes old when the next is saved.
Safety needs only the time at which the majority *voted*, but the sequencer did not know it, since votes can wait in a socket.

**Fix.** Votes echo the clock of the sequencer's latest stamp or heartbeat. When a slot is saved, the session is upheld from the time that a majority, with the leader, has echoed.
The entry that opens the session counts as its first slot; otherwise the first stamp would have to be saved within two writes of the offer.
So the rule is what [guarantees.md](../../docs/guarantees.md#when-saved-writes-are-lost) says: 10 s in which nothing was saved. A replica that gets its stamps only from peers echoes nothing, and then the stamp's time counts as before.

**Tests.** `Standstill.DisksThatAllTakeSixSeconds…` and `…NineSeconds…`. `Resumption.TokensMoveUpToTheDateAfterTheDisksHung` shows that an echo without a save upholds nothing.

**Cost.** Up to 18 bytes in each message of votes.

## Late votes undid a lapse

Found by reading. The replicas were paused, and the sequencer stamped on for 9.9 s before it was paused too. When all woke 5 s later, it read the votes for those last stamps before it looked at the time,
and went on in its session. A loss accepted in those 15 s could have granted higher tokens (P6c). Now votes count only if the session has not lapsed by the time that they are read.
`Resumption.VotesThatComeAfterTheLapseDoNotUndoIt`.

## A repeated vote passed for a new one

The fix above brought this. The last votes were lost, and the disks then hung. A repeat got through 9 s later with a fresh echo, so the session lived until 19 s after the last write,
which is past the wait of an accepted loss (P6c). The entry that opens a session was dated likewise. Now a vote says how long ago it was first given, and the sequencer takes that off.
The opening entry counts for no later than the session's beginning. `Resumption.ARepeatedVoteIsNoLaterThanItsWrite`, and `…ALaterViewsVoteForTheOpeningEntry…`, which fails without that cap; `Standstill.ThreeDisksThatTakeNineSeconds…` failed with a draft that dated that entry by its fastest disks.

## A vote after a pause passed for a new write

The age counts from the first vote, and not from the write. Replicas were paused while their disks finished a write. They woke 9 s later, voted with no age, and wrote no more.
So the session again lived until 19 s after the last write (P6c).
Now the age also includes the time for which the replica did not run, since the vote before last. A stamp's own time still counts, so this costs only slow disks that are also paused: they may need a new session.
`Resumption.AVoteAfterAPause…`, `…ASuspension…`.

## Still open

Writes of 10 s or more give no service. `Standstill.DisksThatAllTakeElevenSeconds…` is expected to fail. Two designs were rejected on paper:

- **Echoes uphold a session without any save.** Such disks cannot be told from ones that have hung, which is just when an operator accepts a loss. If they recovered later, they would issue lower tokens.
- **A stamp carries a date,** in place of a new session. A session's date is one write old when it is saved, so nothing less would do. But the date must be the median of a majority's clocks, and must reach
  the log's `resumed`, on which invitations rest. That is a second way to move tokens, and a new batch format, for calls that would take 20 to 30 s.

One needed disk of 6 s is enough for minutes without service [if links between replicas are broken too](a-slow-disk-behind-broken-links.md#still-open).

A third design was built and taken out again. **A session that is granted too late still stamps the calls that arrived within 10 s of its offer,** and the next offer waits for their answers.
Disks of 11 s then served, and every other `Resumption` test passed: a grant under an accepted loss can have ended only after such a call began.
But the call's token can be far older than its grant. Behind disks of 30 s it was 60 s old, where it is otherwise 0.05 s, and a loss accepted in between would have granted higher tokens first (P6c).
Today that holds only for calls that were stamped before the lapse. `Resumption.ACallThatBeganAfterTheLapse…` guards against this design.
A token's date must be written before the token is granted, so no design serves through writes that take longer than an accepted loss waits, unless it gives up as much.
