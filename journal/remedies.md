# One remedy for lost disks, and tokens that follow the date

## The problem

At `02c6d6f` an operator had five ways on when the group could not prove that it had every saved write: an empty replica, `vouch`,
`vouch --saved-writes-may-be-lost`, `restore`, and skipping a request. Each had its own way to two holders, on real processes:

| the operator | what followed | the test now, in `AcceptLoss` unless named |
|---|---|---|
| vouched once, and then the missing disks turned up | a later restart wiped the serving cluster | `ThatWasGivenUp…`; `AcceptedLoss.AHistoryThatOneDisk…` |
| vouched for two replicas in a loop | two histories; tokens went back by 9,000 to 46,000 | the same; `AcceptedLoss.TokensGrowWhichever…` |
| vouched for a stand-in, and replaced it | it later made a quorum with two laggards | `AStandInThatHasBeenReplaced…` |
| started two empty replicas beside an old copy | token 1 twice | `EmptyReplicasBesideAnOldCopy…` |
| vouched for an old copy | token 1 twice | `KeepsTheKeysAndRepeatsNoToken…` |
| skipped a request that the leader had answered | its token was issued again | `CrashingRequest.ThatWasAnswered…` |

The causes were two. The operator's word was written to one disk, where it outlived the incident. And three of the five remedies
went on from a log that could lack saved writes, without raising the tokens.

## The options

The rejected ones were only reasoned about.

| | |
|---|---|
| Mend each remedy. | Five paths stay, and each pair of them needs an argument. |
| Keep only `restore`. | Every client needs a new key, although a disk may still know all the principals. |
| Keep `vouch` for an operator who is sure. | An empty replica ends the same waits, and the quorum formula accounts for it. |
| Skip a request only if no sequencer saw it answered. | A sequencer that restarts forgets that. |
| **One `accept-loss`, whose order lives in memory.** | Chosen (`6183ca7`). `halt_at_slot` keeps crashing replicas up long enough to take the order. |

A history that no majority has entered has no view, so it invites nobody and claims no sequencer. That rule, and not a cleanup
step, is what makes an abandoned attempt harmless. `spec/loss.pml` came first (`ee775bf`), and has a flaw for each safeguard.

**The price.** A request that crashes every replica now ends every lease, where skipping kept them. And the wait is `max_ttl`, so
its default fell from 24 hours to 10 minutes. `shorten-wait` is a logged operation, so it can be given late, or twice.

## Tokens

No server can tell that an operator has put back three old disks, or that an unproven disk is an old copy. So tokens cannot rely on a command:
**every session moves them up to the date,** and a view that follows a restart of all, or needs unproven disks, opens one. At first only those views and
an outage of 3 s moved them, [which was not enough](#tokens-without-a-threshold).

| | |
|---|---|
| Add a large step to the last known token. | Two groups that start from the same log get the same tokens. |
| The candidate's date. | The first version. Machines lose their date in the very power cuts that need it, and one date far ahead disables every later move. |
| **The median of the quorum's dates.** | Chosen. It takes 8 bytes in a promise. `accept-loss` takes the replicas' median too, and checks it against the operator's date. |

A new cluster is exempt, so that its first token is 1. The first version took any log without a request for a new cluster, and so issued
token 1 again from three unused disks beside two empty ones. A quorum with an empty disk is no longer exempt.

## The waits that still need an operator

One replica is down, and two others reboot before either is verified again. Four whole disks are up, but the servers would see the same
if the two were old copies, and the dead disk alone still had a saved write. Going on would break P1 within its stated limit of two forgotten disks.
The same holds when the group needs a place in which a replaced machine answers, which is the only case in which the simulator's storms need an
operator (34 times in 5,812 seeds). Raising the tokens makes these cases safe for fencing, but not for `safe()`, so both still wait.
[guarantees.md](../docs/guarantees.md) lists them.

## Attempts to misuse them

A second reader tried these on real processes at `312d0f0`. Two broke something.

| the operator | what followed | the test now |
|---|---|---|
| accepted a loss while the leader and a follower were paused, and then went back to them | They finished their old view on waking, which passed for recent service. Token 2 followed a token of 15 digits, and a later restart ended that lease with no wait. | `Resumption.TokensGrowHoweverSoon…` |
| deleted the files in each running replica's directory | All five stayed `verified`, and saved a grant on no disk. | `Tampering.*` |

One cost remains. A stand-in on the same machine overwrites the marker, so the real disk returned as `lost` after an accepted loss, and the old group waited.
That stays. The stand-in did sync writes in that place which the real disk lacks, so the verdict is true, and it can only cause a wait.
A marker for each disk would let an old copy, or a wrong directory, pass for current.

These did no harm: a directory that was renamed, replaced, unmounted or mounted over; an old copy written over live files; a second `restore --replica`
of all five disks; `init` of three disks, or on a restored configuration; `--tokens-above` ahead of the date; and a `shorten-wait` that was abandoned during an outage.

Nor did 15 random runs, with 1,664 steps in all: stops, reboots, pauses, empty disks, old copies, and 92 runs of `accept-loss`, some of them killed.
Each of 591 grants had a higher token than the last, and the advice of `status` alone made each cluster healthy again. These runs did not check beliefs.

## A second reader, at 9399a9c

The earlier reproductions behaved rightly, and 29 rounds of two `accept-loss` at once did no harm. But both fixes above have variants that
broke again. All four are now fixed.

| the operator | what happened | cause |
|---|---|---|
| ran `mv * ../aside/; cp -a ../aside/* .` in each running replica's directory, and then the power failed | All stayed `verified`. A saved grant was lost, and two clients believed in one lease. | `require_files_in_place` checked only the link count, of one file. Truncation also went unnoticed. |
| paused the leader and a follower for 2.6 s and then cut them off; accepted a loss on the others; and went back after 5.2 s | Token 2 followed a token of 15 digits, in 3 of 3 runs. | By reading: messages that waited through a pause of under 3 s count as recent saves. |
| did the same within 2.3 s | The same. | The threshold of 3 s assumed a human operator. |
| had a `shorten-wait` still retrying when `accept-loss` finished | It applied to the new loss. | The request did not name the loss. Now it does, by the token above which the loss went on. |

### Tokens without a threshold

The old majority can go on in its old view, with no election: the leader and a follower were only paused, and the third replica restarts. What it
cannot do without is a sequencer, and a sequencer that has heard of the new history never returns to the old one. Only the first option below was run.

| | |
|---|---|
| **Every session moves the tokens up.** | Chosen. The entry that opens a session already had a date. The threshold, the detection of pauses and the time of the last save are gone. |
| Every view does. | The date needs an entry in the log, so every change of leader would change the sequencer too. And the case above has no new view. |
| A restarted replica votes only once a majority has vouched that no loss was accepted. | More mechanism, and the same gap: see below. |
| `accept-loss` waits out the threshold. | The old side must then notice every outage of that length, and a series of short pauses hides one. |

**The gap** is an old sequencer that is paused or cut off throughout. The old leader logs what it stamps, and a later view cannot tell whether a
replica that is now silent helped to save that. So the request must keep its low token. The threshold had this gap too, though after an outage of 3 s it
confined the harm to calls stamped before the next view. Now it lasts until the session ends. `accept-loss` names such sequencers, and
`OldSequencerStampsOn` is the model's counterexample.

**The price** is that tokens have 15 digits from the first change of sequencer on, and that two wrong clocks among the three that elect a leader can move them at any such change.

A sibling turned up by reading: a candidate that is paused while promises wait for it used their old dates. It now takes its own date,
but no less than their median, and no more than that plus the age of the round.

### Files

A thread now checks every written file's inode and size, and reads back recent pages, since an overwrite in place changes neither.
The thread that waits for syncs makes three system calls fewer every 100 ms, and takes one more uncontended lock for each write.
In three runs of each, on a machine with other work, the median synced write of 6 KB took 135 to 156 µs before and 135 to 144 µs after. That machine was too
busy to compare the p99 at the peak.

## A third reader, at c6d3026

Eight findings, on real processes. Three came from the two fixes above.

| the operator | what happened | now | test |
|---|---|---|---|
| upgraded as the runbook said, with `init --tokens-above` 10^12 above the last backup's token | A sequencer of the old cluster stopped first, which moved its tokens up to the date. The new cluster's were lower. | A cluster with a predecessor is not exempt, so its first session moves the tokens up. | `Commands.ANewClusterCanFollow…` |
| gave `restore` or `accept-loss` a round number that was ahead of the date | No later move protected anything, and a token was issued twice. | One rule for all three commands refuses it, unless a known token is ahead already. `accept-loss` now asks the sequencers for those too. | `Succession.TokensArePutAhead…`, `AcceptLoss.RefusesToPut…`, `Commands.InitRefusesAFile…` |
| let three old replicas return, and elect a leader, after an accepted loss | `status` ranked leaders by view in one place and by date in another. It advised wiping the three that served, and two believers followed. | The history is that of the leader. No replica that votes, in any history, is to be wiped. | `Diagnosing.NoReplicaThatVotes…` |
| restarted the sequencers, whose memory alone kept three forgetful disks from serving | Two believers. The runbook called every restart safe, `status` warned only while there was a leader, and `accept-loss` refused. | `status` warns between views too, and `accept-loss` acts unless that session is being served. | `Diagnosing.ASessionThat…BetweenViewsToo`, `AcceptLoss.GoesOnWhen…` |
| ran `cp journal-000 journal-000.bak` on every replica | At the next restart of all, five intact disks were `lost`. | Only names that the replica could have given count. | `Trust.CopiesBeside…` |
| raised `max_segments` above 1,000 | The check of files holds each one open, and four replicas hit the soft limit of 1,024. | A replica raises that limit, or refuses to start. | `Disks.AReplicaRaises…` |
| ran a replica once with another marker, and then put back an older copy | The copy was `verified`. | Unchanged, and now among the limits in guarantees.md. | |
| had two clocks of five a day ahead | Both were among three electors, so the tokens moved ahead. | Unchanged. The assumption said "most clocks", and now allows one wrong clock. | |

The rejected options were only reasoned about.

- **Write the date into the configuration at `init`.** A new cluster is often prepared while the old one still serves, so that date is too early.
- **Keep inode numbers and no descriptors.** ext4 gives a deleted file's number to the next new one, so `rm` and `cp` would go unnoticed.
- **Take the lowest date of three electors.** One clock that is behind would then disable the move.
- **Leave the user out of the marker's name.** Any user could then take the name first, and another `marker_directory` would do the same harm.

**The price** of the rule for `--tokens-above`: if a wrong clock moved the tokens ahead and every disk and backup that knew of it is lost, no command can follow those tokens.

## A fourth reader, at 3aecaf5

Six findings, on real processes. The fifth was a wrong answer within the stated assumptions. The first three need more than two forgotten disks.

| the operator | what happened | now | test |
|---|---|---|---|
| restarted only replicas, while `status` said `RESTART NO SEQUENCER` | Two believers. Each restart of all opens a session, so the disks' number reached the sequencer's. | `status` forbids starting any server. The documents say that a sequencer may not notice. | `Diagnosing.ASessionThat…` |
| then started the latest disks, as `status` advised | The forgetful quorum had admitted its empty disks, so the latest were `replaced`, and the next advice wiped them. | `status` offers only `accept-loss` there. An empty replica is advised only if no replica has run on an old copy since the cluster was healthy. | the same |
| went on from there | Three `verified` disks had different saved logs, and elected no leader. `accept-loss` refused, since they were a quorum. | It refuses only a quorum that has a view within 10 s. `status` names it as the last resort. | `AcceptLoss.GoesOnWhenAQuorum…` |
| ran `init --tokens-above` after the configuration was on every machine | Only one file had `[predecessor]`, and the rest issued token 1. | `cluster.key` records the number, and no server or `init` accepts a file that lacks it. | `Commands.AFileThatLacks…` |
| made a cluster again from the same file, and later started one replica on its earlier disk | That disk won an election, and the others fetched its snapshot. Saved writes were lost, and two clients believed in one lease. | A disk's owner depends on the cluster key too, so the disk is refused untouched. | `Disks.OneOfAnEarlierCluster…` |
| gave up an `accept-loss` | Its order kept a quorum out of elections for 18 s or more, and `status` blamed the network. | `status` names those replicas. | `Diagnosing.ReplicasThatHold…` |

The fifth had a sibling, found by reading: a running replica followed `cluster.key` to another cluster's key, and so took its disk along. It now keeps its key (`KeyFile.AWatchIgnores…`).

**Not done:** a replica whose saved log is longer than a view's starting log installs that view without comparing the two. Such a log is normal after it has fetched
a snapshot, and the digest to compare is then gone, so a check would need a new exchange with the leader. Within the assumptions the logs cannot differ.
Disks and cluster keys from before this change are refused.

## A fifth reader, at 9dfb640

| the operator | what happened | now | test |
|---|---|---|---|
| restored, cleared all five disks, made them again with `restore --replica`, and later started one replica on its first disk | In 2 of 16 runs that disk led, a saved write was lost, and two clients believed. Both sets of disks had the same keys. | `init` and `restore` refuse to make a disk for a replica whose marker shows that it has served. A reboot clears the marker, so guarantees.md still lists the case. | `Disks.OnesThatInitMade…` |
| typed a `[predecessor]` table by hand after a restore | The new cluster granted at once, while an old holder believed. | `cluster.key` records the wait too. | `Commands.APredecessorThatLacks…` |
| repeated `accept-loss` in a partition | No wrong answer, but each repeat can part another disk from the rest. | The runbook says to check the network first. | |

The first has the cause that is "not done" above. The full cure is a history's identity in the log, drawn at its first view, which every replica compares before it joins a view.

## A sixth reader, at 1b5e2a2

The earlier fixes held, and 85 random accepted losses gave no violation. Every finding needs a second set of disks or a new cluster. **Only the documents have been corrected.**

| the operator | what happened |
|---|---|
| rebooted three machines, made their disks again under the same keys, and later started one earlier disk | Two believers and a lost write in 3 of 13 runs, and no service in the rest. `accept-loss` then refuses, since views keep forming. |
| ran `init` again with other `[limits]`, or as another user | The marker has another name, so nothing refused. Token 1 was issued twice, and two clients believed. |
| followed the refusal's "To start over, delete the keys too" with a plain `init` | The same. The message should name `restore` or `--tokens-above`. |
| ran `restore` beside a cluster that had moved | It succeeded, since it asks only at the backup's addresses. |
