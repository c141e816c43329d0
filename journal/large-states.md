# Snapshots, the journal and catch-up for ten million leases

## The problem

A snapshot of ten million leases has about 1 GB, and one fell due after every 256 MiB of log. So snapshots never stopped, and an empty replica never caught up.
The whole log since the last snapshot stayed in memory. The loop read snapshots with blocking calls. And the kernel stalled a replica for 20 to 50 ms when its table of descriptors grew, which reserving the table at startup ends.

## One scale

[storage.md](../docs/internals/storage.md#large-states) lists what the snapshot's size multiplies. A factor on the existing settings keeps their ratios, and changes nothing below 128 MiB.

| log between snapshots, in snapshots' sizes (calculated for 1 GB) | writes on top of the log | longest replay, at 570 ns |
|---|---|---|
| a quarter, as before | 400% | 3 s |
| 1 | 100% | 11 s |
| **2** | 50% | 22 s |
| 4, as the review proposed | 25% | 45 s |

We chose 2 by this arithmetic, and ran no other. Five replicas on one disk then write 1 GB/s at 2.5 million requests a second.

## The older log leaves memory

- *Trim the log ahead of the snapshot.* Not built. A peer could then lack both the entries and a snapshot that a laggard needs, and elections would need a new rule.
- *Keep each slot's prefix, and read the entry back from the journal.* Kept. A request for an entry that is still being read gets no answer, which the protocol takes for a lost datagram.

Wrong guess: that a slot's record was small. Every `Entry` has room for a `ClusterConfig` with all its seats, so the heap grew by 1.5 to 2 bytes for each byte of log, and evicting only the batch freed half of that.
Eviction now frees the whole entry. The peaks below are from before that change. After it, one overloaded run peaked at 3.8 to 4.0 GB, where its twin before it had 4.1 to 4.3. The resident log was then cut to 128 MiB for large states, which was not measured. Recovery still holds such records for the whole journal; boxing the configuration would mend that.

Also wrong: evicting only what had been executed. A stuck state machine would have kept a journal of 10 GB in memory.

And the cache of entries that are read back held 56 extents of any size. In a sweep with tiny segments, a laggard's window spanned more than that. Each extent left the cache before the laggard asked again, and it never caught up. The cache is now bounded in bytes.

## Runs

The load and the machines are those of [staged-replica.md](staged-replica.md). Each figure is one run. A laggard's time ends when it follows as a verified replica, which for the paused one may be before it votes.

| | before | after, 32 cores | after, 16 busy cores |
|---|---|---|---|
| an empty replica | not within 16 s, at 600,000 a second | 11.5 s at 1,000,000; p99 under 23 ms meanwhile | 9.2 s at 500,000, with the old tables; 16.5 s at 600,000 |
| a follower paused for 60 s at 1,000,000 | | following after 4.6 s; p99 under 93 ms meanwhile | |
| all five restart, after a load | 17.8 s | 14.3 s; 15.4 s with steal | 20.4 s with the old tables; 22.6 s |
| of that, opening the disk | 4.9 s | 4.9 s; 2.9 s | 4.4 s; 4.1 s |
| peak memory before the restart | 4.8 GB | 4.6 to 5.7 GB | 4.3 to 5.7 GB |

One more run had 100,000 leases and no snapshot, on overloaded cores, at 440,000 a second. A follower that was 770,000 slots behind read them from its peers' journals, and gained about 21,000 a second. It had not caught up when the run ended at 32 s.

**The restart's 5 s is missed.** Replay runs on one thread at the speed of live execution, and an acquire into fresh memory takes 1.3 us. In a restart's profile, the kernel's clearing of new pages took 42% of the execution thread and 25% of the readers.
Under a million requests a second, a replay of 3 s would need a snapshot every 5 s.

## A restart leaves the journal on disk

Recovery now keeps only the mark, the hash and the size of each saved batch beyond the resident log, and indexes the frames that it has read. The replay reads those batches a second time.
If damage takes back the sync point, an entry that was left on disk might be truncated. So recovery then reads the journal again, and keeps all of it.

One run on 22 shared cores killed all five replicas, with ten million leases, after 36 s at 550,000 a second. Each was at about 3,000 MB after its restart, against 3,300 to 3,540 before it.
They listened after 1.5 s, had restored after about 3 s more, and had a leader after 9 s. Three were still replaying after 16 s. **So the 5 s are still missed**, and the replay is the largest part.
On 32 quiet cores a restore alone takes 2.6 s, of which 2.1 are serial. We did not split that, since it would save about 1 s of the 9.

## A laggard asked for each stamp several times

In that run an empty replica fetched its snapshot in 4 s, but voted only after 18 s. It got about 100 MB of log a second, at a pace of 320 MiB, and all four peers read their journals for it.
Peers' stamps teach a replica no round trip, so a new process asked again after 0.3 ms, each time another peer, and each ask used up its pace.

With over 2,048 items left, a retry now waits a quarter of the time that the window lasts, and the first four attempts go to one peer. The window grows with the scale.
The next run voted after 12.4 s, but its donor took a new snapshot, so the two do not compare. `AsksTest.ALongWayWithLoss…` has the rule's own effect: over 85% of the pace, with 2% loss.

That run also took a backup of 10.1 million leases, under its load and 1% loss, with `--rate 100`. It waited 6 s for the snapshot, copied 855 MiB in 11 s, and checked the file in 2 s.

## A bug beside this work

The source of an accepted loss replaced its log without taking the snapshot's configuration. Until its next restart it believed in version 1, the founding members and the old limits.
A test saw that only when the source became the leader. `AcceptedLoss.EveryReplicaKeepsTheConfigurationTheSourceToo` now asks each replica.
