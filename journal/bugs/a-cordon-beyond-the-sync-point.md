# `accept-loss` dropped a cordon that the remaining disks had

**Found by** an independent test of the operator's tools.

**How it showed.** A cordon was confirmed just before a power cut that emptied three of five disks. Both others had it in their logs. After `accept-loss` the name was granted, in 9 runs of 12.

**Cause.** The new history began from the source's state, and a follower executes only to its sync point. A write is confirmed before any follower's sync point says so. Revocations, rights and limits were lost in the same way.

**The fix that failed.** In f5d51c76 the source executed its whole log, and was chosen as an election would choose. A second independent test broke that twice, and it was undone.

- A follower and the sequencer were cut off together. An `uncordon` reached only that log, the next view barred it, and its caller was told "not executed". After the other disks were lost, it took effect.
- In the middle of an upgrade, the longest log was that of a replica of 0.3.0, which executes only to its own sync point. Writes that another disk knew to be saved were dropped.

**Our argument that no rule does both,** which is refuted below. The remaining disk has a stamped cordon beyond its sync point, and has heard nothing since. Either a majority logged it, and it was confirmed, so it must take effect (O8).
Or the others went on to a view without it, and it was reported as not executed, so it must not (B8). The disk is the same in both, and only the lost ones knew which.

To take from the tail only what restricts, such as cordons and revocations, would err on the safer side. But it would still execute a call that was reported as not executed. The operator has accepted the loss of writes, and not that.

**A second search** for a rule that keeps both, on paper:

| idea | why it fails |
|---|---|
| Execute the tail only if every remaining disk has it. | Two followers can be cut off with the sequencer, while the other three go on to a view without the write. |
| Ask a sequencer what was saved. | It would help while one runs, but it forgets in the same power cut. |
| Confirm such a write only once a majority's sync points on disk cover it. | That would close the usual case, at one more sync. But that majority can be the disks that are lost, and the survivor is then as before. |
| Confirm it only once every replica's sync point covers it. | One dead replica would block every cordon and revocation (P5b). |
| Never report such a write as not executed, and execute the tail. | A caller that is told "unknown" reads the state, finds no effect, and goes on. The write still takes effect later, and released clients still resolve their writes. |

**The refutation.** An independent reader pointed out that the new history need not keep those entries. It can impose anew whatever in them only restricts.
Our objection was B8, but the guarantees give that up at an accepted loss. The old rule already left cordons in force that callers knew to be gone: any whose `uncordon` was lost.
So the two situations do look the same, but they do not need opposite answers. A needless cordon is lifted during the wait, and a missing one lets a job onto a bad machine.

**The first fix,** replaced below. The source reads its log beyond what it has executed, and the first snapshot takes over each cordon and each `revoke-principal`. It leaves out those that its state would refuse:
for a dead key, a missing right, a condition whose token no longer holds, or a principal that was added again. No `uncordon` is taken from that part of the log, and the source still has the highest sync point.
Among equals it is now one of the newest release, with the longest log. A replica that has reached `halt_at_slot` reads nothing, since any of those requests may be the one that crashes.

**Cost.** A cordon or a revocation that was reported as not executed can take effect at an accepted loss. So can a cordon that was lifted within the same last writes. No format changed: one replica makes that snapshot for all.

**A leader's unsaved writes.** An independent test of that fix found that a source which had led, and had not restarted, makes the snapshot from state that it executed beyond its sync point.
So an `uncordon` that was reported as not executed still takes effect there. That is an old bug, but the preference for the longest log makes such a source likelier. Its test was expected to fail.

In 5efaf54b that source first rebuilt its state at its sync point, and then read the rest like any other. That mended the case, but another independent test broke it, and it was undone.

- The rebuilding reads the snapshot's file. If that was damaged, the source exited, in 4 of 4 runs, and its memory had been the last sound copy. A whole snapshot interval was lost.
- It read no tail while `halt_at_slot` was set. With a setting left over from an earlier incident, confirmed cordons were lost in 3 of 5 runs.
- It dropped a surviving leader's last confirmed writes, except for restrictions.

The last has a twin. The leader has executed an `uncordon`, and has heard nothing since. Either a majority logged it, and it was confirmed, so it must stay (B15).
Or the others went on without it, and it was reported as not executed, so it must not (B8, O8). No rule is right in both. But that does not forbid erring on the safer side:
the source could keep its state, and remember the cordons that it lifted beyond its sync point, to impose them again. That was not built.

**What was left in release 0.4.0.**

- Another remaining disk can have the longer log, though its sync point is lower. Its cordons are dropped.
  Each replica would have to report its restrictions, and the order would have to carry them to the source, in pieces, since they need not fit a datagram. That changes the operators' protocol. To choose that disk as the source is what failed in f5d51c76.
- Limits, rights and rotations in that part of the log are dropped, since each can also give something. Every key is suspended, and `confirm-principal` asks about the last two. So is a cordon whose right came in the same part.
- A confirmed `remove-proxy` was dropped in 4 of 5 runs, if the power failed at once.

## The rule that replaced it: execute nothing, and hold whatever a tail mentions

A **tail** is a remaining log beyond the state from which the new history begins. Every replica of that history reports what its tail mentions (`leases/tails/tail.h`).
The command merges the reports and lists the result, and the source puts it in the first snapshot. So the holds are there even if the command dies.

| a tail mentions | the new history has |
|---|---|
| a cordon or an uncordon | the operator's cordon, with a new token. Its reason is "held by accept-loss", and then the earlier one |
| any change of a principal, but for `confirm-principal` | that principal, with no rights and a new key that nobody has |
| limits | the lower of each, and the higher ceiling on TTLs and version |
| the removal of a proxy or a sequencer | no such server. For replicas the latest view's log already decided, as in an election |

A deposed leader has run its tail, but a hold replaces whatever it names. So the result does not depend on that, and nothing is rebuilt, on which 5efaf54b failed.
The source is still the replica with the highest sync point, so nothing known to be saved is lost, on which f5d51c76 failed. The snapshot has only state that release 0.4.0 reads.

A leader proposes a configuration only once the one before it is saved. So only the last in each log is in doubt, and not even that if the operator's file has its version.

**Why a refused cordon must leave the name cordoned.** Take three replicas A, B and C. A leads, and logs a cordon at slot s. From then on nothing reaches A.

1. B and C log it too. They elect B, the write is saved in that view, and its caller is told so.
2. The stamp never reaches B or C, and the sequencers restart. They elect B, and the caller's question is answered with "not executed".

Then B, C and the sequencers lose disks and memory. A has received the same messages in both runs, and the operator's files are the same, so `accept-loss` does the same.
In the first run a remaining disk has a confirmed cordon, so the name must get no holder (O8). So it gets none in the second either. What can differ from executing the call is whose cordon it is, and that the operator is told.
Likewise an uncordon must leave the name cordoned in the second run, and so in the first. One `uncordon` mends either; a job on a bad machine cannot be taken back.

**Options that lost,** all on paper.

| option | why not |
|---|---|
| Hold a name for any logged cordon. | A log has denied requests too, so any key could cordon every name at the next loss. A mention counts only if its principal had the right in the source's state, or some tail changes that principal. Conditions are not judged. |
| Mark a held principal, so that `confirm-principal` refuses it. | The commands of 0.4.0 would not know the mark. A rotation without grace needs no new state: there is no suspended key left to confirm. |
| Remove a held principal. | That executes a refused revocation, and loses its quotas. |
| Have the replicas send their tails to the source. | Withdrawn replicas take part in no view, and the command must list the holds anyway. |
| Let the command impose the holds afterwards. | It can die first. |
| Put the holds in the order. | A halted replica's tail is every write since `halt_at_slot`. Reports and holds go in pieces of 1,000 bytes, and the order names the holds by their checksum. |

**Costs.**

- A confirmed uncordon, grant of a right, new key or raise of a limit from the last moments must be made again. The command lists each.
- With `halt_at_slot`, that applies to everything since that slot.
- A replica of 0.4.0 that is the source, or has a tail, must be upgraded first. New replicas do not obey the `accept-loss` of 0.4.0.
- A held principal keeps the quotas of the source's state, which a deposed leader may have changed. It can do nothing until the operator has run `set-principal`, which shows them.

**A second attempt.** The power can fail again when only the source has entered the new history. The next `accept-loss` then goes on from another disk that has data, and it dropped whatever only the first source knew, saved or not.
That disk cannot simply be the source again, since the old history may have gone on meanwhile. So its whole snapshot counts as a tail: each of its cordons is held, and each principal or limit that differs (`log_tails.py second-attempt`).
A disk of an earlier history, or of another set of disks, reports nothing.

**Tests.** `Tails.*` run each rule with a follower's state and a leader's, and `MembersAfterALoss.*` check the members. In `tests/faults/log_tails.py`, seven cases failed with 0.4.0's program, and `second-attempt` with the first version of this rule.
The old test of a deposed leader never got its call answered, so the write was allowed to take effect. The new ones demand "not executed" first.

**A wrong guess.** One test was to send a refused cordon and a refused uncordon together. With its followers paused, the leader's disk never showed the cordon, so they are two cases.

## An independent reader's attempt to refute that

**The argument stands, and its two runs are now tests.** `log_tails.py resolved-cordon` is `unknown-cordon` (then `refused-cordon`) without one firewall rule, so the stamp waits in the paused followers' sockets.
The leader hears nothing from them in either run, and nothing from anybody once they wake. One caller is told "not executed", and the other that its cordon was saved.

| what might tell them apart | why it does not |
|---|---|
| later stamps, and their `saved` field | The sequencer has no majority in either run while the leader still hears it. |
| the client's Resolve, if the leader logged it | It is sent in both. In one it bars the write, and in the other it returns the write's result. |
| a later session or view, or the leader's memory | Both runs have the new view, and the leader hears of neither. |
| the caller's certificate | It would, but the caller may have exited, and a missing certificate proves nothing. |

Three changes of the protocol escape it, each by changing what callers are told. The first was [built later](a-cordon-that-was-not-executed.md).

| change | cost |
|---|---|
| Never report a cordon as not executed, but as unknown. | B8 would hold to the letter. The name is still cordoned after a read showed that it was not, and released clients do not change. |
| Never report success once a Resolve is sent, and drop a write whose Resolve is in the tail. | It mends only a leader that heard the Resolve. A saved cordon is reported as unknown (B7), and is dropped though others have read it. |
| Confirm a cordon only once a majority's disks prove it saved, and drop every tail. | Both promises hold only if a disk with the bare entry no longer counts as having it. Each cordon takes a second sync, and fewer survive than today. |
