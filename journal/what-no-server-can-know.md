# What no server can know

**Found by:** the review of deb9149.

Each case below has a twin: another run in which every running server and command sees exactly the same, and in which a promise makes it serve. So no rule can refuse one
and keep the promise in the other. That does not make each case impossible to fix: for some, the second promise is a convenience that could be given up. [The table below](#where-each-case-stands) says which. Each has a test that is expected to fail, and a line in the [known issues](../docs/known-issues.md). The tokens keep growing, except in the last, and beside old servers that never stop for 10 s.
An independent reader [tried to refute each argument](bugs/review-of-histories.md), and broke one. [Another](#a-second-attempt) narrowed that one further, and [a third](#a-third-attempt) two more.

**Three disks forget unnoticed.** After a power cut, two empty disks, two that were behind, and an old copy answer. In the twin the copy is current, since the last
write never happened. P1c and P1d make the twin serve with its leases. Only ending every lease at every power cut would be safe. Files that are overwritten in place on three
replicas are the same case. So are three volumes that are mounted late, if the power then fails; if it does not, the markers stop the group, and
[the runbook](../docs/runbook.md#a-disk-is-full-corrupt-or-lost) gets every lease back (`mounts_test.py`). Refusing an empty mount point would break D25, since that is how a disk is replaced.

**Old servers beside an accepted loss or a restore.** The old majority sees what it would see if the missing replicas were merely down, and P5b makes it serve. The new side sees what it
would see if the old were dead, which is what the command is for. It was narrowed: sessions lapse, and `restore` asks at every address that it can know.

**A `shorten-wait` that is too short.** If only the lost writes knew of the longest lease, the twin is the run in which it was never granted, and the operator's word is true. It was narrowed to
that case: a lease that the remaining disks or the backup know refutes the word.

**A new cluster beside old holders.** If a copy of a founder ran with another marker, or its volume is rolled back block by block after such a run, the disk and the note that `init` left are just as they were before its first start, which must grant at once.
[Other images wait](bugs/images-of-a-founder.md). A cluster whose keys are made in another place shares nothing with its predecessor, so no wait that it could choose is sure to be long enough, and `--first` is only the operator's word. It was narrowed: it
waits its own `max_ttl`, which cannot be shorter under the same keys, or [in the same place](bugs/new-keys-in-the-old-place.md).

**Two wrong clocks.** With three replicas up, two clocks that are a day ahead look like a day that has passed and one clock that is behind. The first must not move the tokens, and the second must
(D37). If the disks that know those tokens are then lost, and the sequencers restart, nothing is left that knows how high they were. `accept-loss` already refuses while any replica or sequencer does.

Counting the sequencers' dates too was worked through, and not built. It mends two wrong replicas, but a sequencer often shares a machine, and so a clock, with a replica. One wrong
machine would then have two or three votes of four or five, and break the promise for one wrong date, which holds today.

## Where each case stands

An independent reader refuted two of our arguments, and found that we had called some fixes impossible which we had only declined.

- [A cordon beyond the sync point](bugs/a-cordon-beyond-the-sync-point.md): **refuted,** and fixed for the disk that the new history begins from.
- [Bytes that are overwritten under running replicas](bugs/overwritten-bytes.md): **refuted,** and fixed by a scrub. The twin holds only if the replica stops before it can read them.

The cases in this table **can** be closed or narrowed, at a price. The twin of each proves only what its second column says. The counts are of real-process tests, run once on a busy machine with a limit of 45 s.

| case | what no server can tell | the fix that exists | the attempt, and why it was not kept |
|---|---|---|---|
| A new cluster with keys from another place | Whether `--first` is true. | Without `--first`, grant nothing until `shorten-wait`. | [Tried](#a-fifth-attempt). Every script with a plain `init` hangs. |
| A key is confirmed though its revocation was lost | Whether the operator's word is true. | Allow only new keys after a loss. | 5739d3e6: 20 of 35 tests of losses failed or timed out. It takes away a released command, and every runner is stopped until it has a new file. |
| `shorten-wait` below a lease that only lost disks knew | The same. | Refuse a wait below the highest `max_ttl` that the replicas know. | f23f5358: 7 of 27 failed. It takes away the command's main use, so every recovery lasts ten minutes by default. A raise that was lost still needs the word. |
| A stale record: a false `--record-is-gone`, a raise by 0.3.0, a rollback, or [a lost raise](bugs/a-restore-believed-the-backups-file.md) | On the record's machine, whether a raise passed it by. | Never trust a record. | 2f90c474: of 29 tests of restores, only that of this issue and two that expect a bounded wait changed. But every recovery then stalls until an operator states a TTL from memory, which can be false too. |
| [A second set of disks](bugs/a-stray-init.md) revives a key | Whether a set is the first. | Suspend every key in a history with no founder. | 7633b4d9: of 21 tests, that of this issue changed, and four others failed or timed out. After a plain `init`, or a founder's late start, `client.key` is denied until `confirm-principal`. A script that adds that step revives the key again. |
| [A replaced disk beside 0.2.0](bugs/two-lost-beside-an-old-release.md) | From its pre-vote, whether it was replaced or is only behind. | Judge the start of the view, which says what the candidate counted. Or demand `trust-disks` beside any empty disk while 0.2.0 runs. | The first was tried, and stalled 1 of 400 seeds for ever. It was not tried again. The second was not built: it gives up D26 during an upgrade. |
| A stolen `proxy.key` gives other proxies false addresses | Nothing: there is no twin. | At a retirement, a proxy tries the list that it learned and its file's in turns. | 674e1018: its new test passed, but `Rotation.AProxyThatStartsOnAnOldFileDoesNot…` timed out, and that was not traced. It puts every proxy with an outdated file on trial at every retirement, so a mistake would cut off honest clients. |
| A stolen `proxy.key` makes any principal's key | Nothing: there is no twin. | [The sequencer checks a proof on each call](role-keys.md#what-a-proxy-needs). | Not built. It is a change of the protocol, and puts cryptography on the one thread that cannot be multiplied. |

## A second attempt

Clients know their tokens and histories, so this reader asked what they could add, and what a refusal or a longer wait could. The two holders are different clients, though. The first may be silent or cut off
while it believes, and the second may be new, and know nothing. So clients can make a disaster more likely to be noticed, but cannot close any case.

| argument | what was tried against it | verdict |
|---|---|---|
| Three disks forget | A renewal with an unknown token proves a loss, but comes too late for a name that was granted meanwhile. Its answer already ends that holder's belief. To stop the group on it would let any runner stop it (D52). To refuse whenever a place is empty after a power cut breaks D24 and D26. | Stands. |
| A replaced machine with its successor's home | It is that case: its disk, address and id are those of a copy from before a rebuild, with which P1c makes the group resume. Its marker could tell them apart only if it has not rebooted, and even then the right directory after a run on a wrong one looks the same. | Stands. `Replacement.AnOldMachineWithItsSuccessorsHome…` is expected to fail. |
| Old servers | A client could refuse an earlier history than it has seen, but the old side's clients need never have seen the new one. To have `accept-loss` wait for all five would leave no way on when a machine is destroyed (D38). | Stands. |
| `shorten-wait` | The only wait that is sure is `max_ttl`, which is the default. A sequencer could remember long TTLs, but it restarts in the same power cut. | Stands. Only dropping the command would close it. |
| A new cluster | An image is not the same *file* as its original, and new keys usually share the old ones' folder. | **Refuted** for both, and fixed. The rest stands. |
| Two wrong clocks | Only old holders and fenced stores know the high tokens, and they need not call. To refuse a date that is far ahead of the last session's would stop a cluster that was really off for that long (D24). | Stands. |

## A third attempt

A twin exists only if nothing that saw the lost writes is left. The arguments took a power cut for granted, but the known issues did not. This reader asked what survives without one.

| argument | what was tried against it | verdict |
|---|---|---|
| Three disks forget | The markers of the emptied replicas, which such a quorum must hear from. | **Refuted** where one survives, and [fixed](bugs/what-a-marker-still-knows.md). It stands after a power cut. A running sequencer may know too, but its standby does not, and no view may wait for a given sequencer (P5b). |
| Two wrong clocks | The same markers: some place that answers `accept-loss` saved that session. | **Refuted** where that machine has not rebooted, and fixed. Otherwise it stands: the three must move to the median, as their twin must, and nothing that answers later has heard of it. The lowest date in place of the median breaks D37 with one clock behind. |
| A replaced machine with its successor's home | Its marker is older than the lost writes, and the old copies count only if they have rebooted. | Stands. |
| Old servers | A stand-in on the old machine moves the marker, so that old disk is already lost. On another machine, only the sequencers can have heard of the loss. They refuse the old disks until they restart, and keep nothing on disk. | Stands. |
| `shorten-wait` | A marker shows that writes were lost, which the operator knows, but not their TTLs. | Stands after a power cut. Otherwise a marker could also hold the longest TTL; [that was not built](#the-longest-ttl-in-a-marker). |
| A new cluster | It has other keys, so it cannot tell its predecessor's marker from that of an unrelated cluster, beside which it must start. | Stands. |

### The longest TTL in a marker

It was considered, and no code was written. A marker moves before a vote, and is written by storage, to which a batch is only bytes. A follower learns a TTL later, when it executes the saved slot.
So a marker that is fed by the state machine lacks the last leases, which are the ones that get lost. To be in time, each replica would have to decode every request before it votes,
against the layers, and would count the TTLs of requests that were refused. That is no small change, and it would help only where a machine lost its disk, did not reboot, and still answers.

## A fourth attempt

This one came with [the rule for the longest TTL](the-longest-ttl.md). It **refuted** the case of a founder's copy, which is [fixed](bugs/a-founder-that-started-late.md), and [narrowed](bugs/old-servers-that-a-recovery-missed.md) that of old servers.
The rest is reasoned, not run. In each row, those who must decide see the same in both situations.

| case | here they must go on | here they must not |
|---|---|---|
| Three journals lose their ends in place, and the power fails | The power failed just before the write. The five disks are whole, and must serve with their leases (D24). | The write was saved and answered, and then the three files got their earlier bytes back. The name must not be granted (B1). |
| Three disks forget, two as old copies | The copies are the disks themselves, and nothing was written after them (D24). | A grant was saved on just those three, after the copies were made (B1). |
| Old servers beside a recovery | For the old majority: the others are merely down (P5b). For the new side: the servers that were named as destroyed are so (D38). | Both at once, across a partition (B1). Each side sees its own harmless case. |
| An image of a cleanly stopped disk, with its old vouchers | It is the disk itself, after a reboot, and the other two are down. A clean stop is promised to cost nothing. | The disk itself has voted since, with clones or successors of those vouchers, which the originals cannot hear (Z2). |
| `halt_at_slot`, and then `accept-loss` | The request crashed every replica that ran it, so nobody was answered. Only leaving it out brings the service back (D41). | One leader ran it by chance, and answered, before all died. It must not be left out (B15). |
| A key is confirmed after a loss | It was never revoked, and must work again (D39). | Its revocation was saved on the lost disks alone (D50). |
| Two of three dates are a day ahead | A day has passed, and the third clock is behind. The tokens must move up (D37). | No time has passed. If they move up, a later recovery goes below them (P6c). |
| Two dates disagree, in a group of three | The first is ahead, and the third replica is down. They must serve (P5b), from the lower date. | The second is behind, and another history has run meanwhile. The lower date is below its tokens (P6c). |
| `shorten-wait` | No lease was longer than the operator says (D40). | A longer one was granted while the surviving disks were cut off, as P5b demands (B1). |
| A new cluster with keys from another place | It is the first, or serves other names. It must grant after its own `max_ttl`, or at once after `--first` or `up` (N51). | It replaces one with longer leases, whose holders cannot reach it (B1). |

What was tried against each:

- **Journals.** A scrub cannot run between the overwrite and the power cut. A second record of the journal's end, on another device, would notice this one mistake, at a second sync for each write. An image of the machine rolls back both.
  To grant nothing for `max_ttl` after every power cut would keep B1 in the first two rows, but not B15, and no power cut would be survived in less than ten minutes.
- **Old servers, and the image.** Only a witness that both sides must reach would do, and then the loss of that witness stops a healthy cluster. The image's row closes only if a clean stop counts for nothing, as in 0.2.0.
- **The halt.** To sync a record before each answer would tell the two apart, but would give no way on in the second, since no replica can run the request. So the loss is announced, and every lease ends.
- **The key. A fix exists:** drop `confirm-principal`, so that every key is reissued after a loss. That withdraws half of D39, and stops the fleet until each runner has a new file. It was [tried later](#where-each-case-stands).
- **Two dates.** To wait for the third only when old disks return does not help. Unproven disks wait for all three places already, and two verified ones are just what any crash leaves (D24).
- **`shorten-wait`.** A high-water TTL on a majority is lost with that majority. On every disk, it would refuse a longer lease while one replica is down, and a backup would still lack it. The default is the sure wait, and only the operator's live order cuts it.
- **A new cluster. A stricter default exists:** without `--first`, grant nothing until `shorten-wait`. Every scripted first start would then hang, the one on Kubernetes too if it leaves that command out, and a false word would do the same harm. It was not built.
  An `init` that writes the configuration makes a cluster on 127.0.0.1 with a new id, just as `up` does, so it needs no flag either.

## A fifth attempt

- **Bytes that are overwritten under running replicas** now have a test that is expected to fail, `Disks.BytesThatAreOverwritten…`. To exit when a file's time changes would make it worse: the state in memory is then the only sound copy, and the next snapshot would have saved it.
  A scrub that takes a snapshot on damage would narrow the window, but not close it. It [was built later](bugs/overwritten-bytes.md).
- **`shorten-wait`, `--record-is-gone` and `confirm-principal`** are each the operator's live order already, and the default without the order is the safe one. A further flag would be one more word that can be false.
- **A new cluster.** The stricter default was tried briefly: `wait_out_predecessor` waited a year in a history with no founder, so only `shorten-wait` could end it. That would also cover a second set of disks after a raise of `max_ttl`.
  Of the `Init` tests, 17 passed, and two failed since their clusters never granted. `Init.NewKeysElsewhere…` was still waiting when the run was stopped, and the rest had not run.
  It was not kept: every script with a plain `init`, or a founder that starts late, would hang. So a fix exists, and its price is that step in each such script.
