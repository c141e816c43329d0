# A slow follower that becomes needed

**Problem.** A follower whose disk is slower than the log kept all that it had not written in memory, and had to write it before its next vote.
An independent test measured [an outage of 40 s, and 7.5 GB against 3.9](bugs/a-slow-followers-backlog.md). A needed replica that had to write a snapshot first [stopped the service too](bugs/three-slow-seeds.md).

**Outcome.** The backlog is bounded, which ends the growth in memory. The outage stays. A design that ended it was built and taken out again, because an independent test lost committed writes with it. [The patch](slow-followers.patch) has that design whole, with its tests.

## The limit

A vote is for a whole prefix of the log. So a disk that writes B bytes a second, and is L bytes behind a state of S bytes, needs min(L, S) / B before it has that prefix.
At the brief's load S is about 128 MiB, which is 25 s at 5 MiB/s. Ten million leases need 200 s. **No bound on the backlog changes that,** since the group logs those bytes whether or not this follower keeps them.
If the follower may vote without the prefix, the limit is the writes of a view change: four, of a page each.

## Options

| option | verdict |
|---|---|
| Slow the group to the slowest disk | No. One slow disk must go unnoticed. |
| **Stop appending beyond a bound** | Built. It bounds the memory and each write, and makes the follower an ordinary laggard. Alone it leaves min(L, S) / B. |
| Keep executing, stop writing, and rejoin by a snapshot of its own | Rejected by reasoning. The log outgrows its bound during a large snapshot, so such a replica never rejoins, even once its disk is well. It does nothing for a replica that has no state. |
| Skip whenever it is behind | No. It would nearly always have a hole, and its vote would stand in for a whole disk that is there. |
| Skip only when nothing is being committed | Built, as the shortcut below, and **taken out.** |
| Fetch a snapshot whenever that is smaller than the missing log | Not built. A laggard fetches one only once the leader has trimmed its log. It would help a small state, and not the brief's. |
| Skip only to a slot that three disks without holes have | It would need a second sync point in each sync and each reply, and a new leader would not know it. It buys only liveness with two holes, which a restart gives too. |

## The bound

`WriteBudget` is what the disk wrote in half a second at its last write, between 256 KiB and `resident_log_bytes`. Only **committed** entries count against it. If the group waits for this disk there are none, so a needed disk and a leader are never held back, and the sequencer's window bounds the rest.
Beyond the budget a follower takes no stamps, adopts nothing and pulls no log, and it buffers at most `resident_log_bytes` of stamps.

A write takes at most the budget, and carries any new promise. That leaves the disk as it might have been earlier, with a higher promise. A write that installs a view, changes the trust or cuts the log is still whole, since it is true only of the whole log.

A fetch of a snapshot now holds up the log only while the leader lacks what follows it. So a follower that has the log already votes while it writes that snapshot, and reports that it does.

## The shortcut, which is not in the product

1. A leader whose sync point stands still offers each laggard the prefix before it, in a `Shortcut`.
2. The laggard watches for 1 s. If the offer has not moved, and more is left to write than it wrote in that second, it begins its log there.
3. It adopts the rest, votes, and fetches a snapshot that reaches the hole. Until then it executes nothing, does not stand for election, and is not counted as caught up, so no change of members relies on it.

### Why we thought it safe

- **Every committed entry is on three disks.** The skipped ones were committed without this disk. The later ones are on it, and it deletes nothing until a snapshot covers it.
- **While it runs,** its log is what a fetched snapshot would have left, so elections need no new case. It keeps any entries after the base, since they may be part of its view's starting log.
- **After a crash** the hole is damage, for which [a repair](repairing-holes.md) exists: the disk is lost until peers have given it what its last digest proves. A majority that includes it has one of the hole's three disks. No format changed.
- **The same faults lose data as before.** The entries after a hole are useless only if the hole's three disks are lost, which has lost committed writes already. More is lost then: also the writes that were answered since the skip.
- Only a verified disk skips, and only if this process has kept up before. So a node that comes back still catches up before it votes (B14).

### Why it was not

An independent test of 060ab51a found these within half an hour, after our own seeds and stories had passed.

- **review-g2: committed writes were lost, within the fault model** (P1c, B15). The power failed beside a hole, and the two other voters came back with old copies. The disk with the hole started as `lost`, and each lost disk lowers the number of old copies that an election allows for. So four unproven disks and that one were a quorum before its repair began. 24 of 179 records were gone, and leases were granted twice. Some runs ended in endless view changes instead, which we did not trace.
  The hole had added a forgetful disk that no fault made. Our trial emptied other disks, but put back no old copies. In the patch such a disk abstains from elections until it is repaired. Its story passes, but the test's own script was not rerun, and no model has that third kind of disk.
- **review-g3: `accept-loss` from that disk alone dropped every record since the skip,** and its first confirmation failed. Without a shortcut none was missing. The patch does not mend this. It may be inherent: an answer is then on three disks, of which only two can give it back by themselves.
- **review-g1:** `backup`, `handover` and `status` took a serving cluster for down, since the replica did not report its vote. The patch mends that.

Before another attempt, put the hole into `spec/`, and decide whether B15 allows g3.

### What else it costs

- A crash before the snapshot is written costs the disk its trust, until a repair or a serving group gives it back. A needed replica then takes min(L, S) / B, as before.
- The service goes on at that disk's speed, which the snapshot shares.
- One message, at cluster version 5.

## Each change's gain

All on one busy machine. The review's cases have five real replicas, and 3 MB of log a second.

| case | 0.5.0 | with the patch | which change |
|---|---|---|---|
| limits-2: memory that a hung follower gains in 25 s | 70 and 124 MiB more than any peer | 14 and 26 MiB, against a peer's 176 and 158, which also execute | the bound |
| core-3: the same over 400 MB of writes | 525 MB, against a peer's 70 | 22 MB, against 99 | the bound |
| limits-1: the first write after two crashes, beside a disk of 1 MB/s | over 30 s | 6.5 s with a budget of 1 s, and 4.3 s with half a second | both |
| the simulator: a needed laggard's snapshot, in three stories of `NeededDisk` | over 10 s | under 10 s | the shortcut; their backlogs are below the bound |
| the bench's `slow-follower`: 226,000 a second, a million leases, 5 MiB/s for 20 s, and then the leader and a follower die | not run; the review's like case stood for 40 s | a stall of 3.8 s, and then 115,000 to 152,000 a second | both, with a budget of 1 s |

Of those 3.8 s, 1.9 went to the election's two writes, 1.1 to weighing the offer, and the rest to one more view. The limit is the 1 s of weighing and four small writes.
With the throttled follower not needed, p99 stayed at 2.0 to 3.5 ms in that run's sampled windows. **With the bound alone, as in the product,** limits-2 gained 10 MiB and core-3 24 MB, and limits-1 still stood for over 30 s. A healthy cluster was not timed beside 0.5.0: its path gains a few comparisons in each turn.

The patch's form of the trial `slow followers`, before it drew old copies, passed 2,906 seeds. The first 2,422 took 512 shortcuts, restarted with a hole 258 times, and served through two holes 42 times.

## Wrong guesses

- We began with the review's rule, "write a snapshot instead if it is smaller". The arithmetic above ended that.
- The first budget counted the write under way, and took a write's whole time for bandwidth. A disk that takes 600 ms for any write then never caught up. The time of a small write now comes on top.
- A hole that began inside a segment would have looked like damage again after the disk had been admitted. So it begins a segment, which recovery can set aside whole.
- The first sweep found a standstill. A replica with a full WAL skipped, and then could neither append nor take a snapshot, and the only donor was a leader that waited for its vote. A full WAL no longer skips, a leader begins a snapshot when it is asked for one, and a replica that can neither vote nor find a donor for 3 s starts anew, into the repair.
- Most late seeds of that sweep needed no shortcut. The follower had the log already, and waited for a snapshot that it had begun to fetch. A fetch now holds up the log only while the leader lacks what follows it.
- Peers that return can have the skipped entries without knowing that they are committed, and then give no snapshot of them. So the replica with the hole passes the `Shortcut` on.
- A hung disk that then became slow still had a backlog, and the write that installed the next view took all of it. A view is now adopted only without a backlog.

## What would still wait for the disk, even with the shortcut

- A replica that has restarted since it last kept up, or is not verified. That is B14.
- A cluster that has not been finalized to version 5.
- A full WAL, damaged files, or a change of the configuration among the skipped entries.
- A leader that has trimmed its last committed entry, which takes a `log_tail_bytes` below one entry.
- The uncommitted entries, up to the sequencer's window, and one write that is under way.
