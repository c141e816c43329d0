# One fetcher for bulk transfers

## The problem

Catching up and repairs [filled their donors' links](bugs/bulk-transfers-filled-the-links.md). They went at a fixed pace, which was too fast for a narrow link and too slow for a wide one, and asked again on timers.
The aim: on links of 100 Mbit/s to 10 Gbit/s, leave the group 90% of its writes, and take at most twice the time that the link needs. Donors of 0.5.0 must do, so the receiver decides everything, and no message changed.
[replication.md](../docs/internals/replication.md#the-fetcher) has the rules.

## Options

| option | outcome |
|---|---|
| TCP between replicas | Not built. It fills a deep queue as the old code did, and needs a second port and a second kind of sealing. |
| A low priority for bulk datagrams | Not built. The kernel's plain queue ignores it, and so may the switches. |
| A window that shrinks only on loss | Not built. A queue of 1,000 packets holds 120 ms at 100 Mbit/s before it loses one, and a failover takes 50. |
| A window that keeps a short queue, as in LEDBAT and FAST | Chosen. |

## What each rule gains

These figures are from the model in `fetcher_test.cc`, in simulated time. A share is of the link's speed.

| rule | case | without | with |
|---|---|---|---|
| Growth rises in each round without a cut. With it came one cut for each burst of losses, and a pace of less than two windows. | 1 Gbit/s, 3% loss each way | 0.73 | 0.96 |
| The loss at the least window is the path's own, with a margin of a half. | 1 Gbit/s, 10% loss each way | 0.51 with no margin | 0.73 |
| The first drains come early, so the jitter is soon known. | 3 Gbit/s, a donor's turns of up to 2 ms | 0.49 | 0.96 |
| The least window is two messages, not four. | two fetchers on 100 Mbit/s | a queue of 1.3 ms | 0.6 ms |
| A silence is a pause, and no queue. | 3 Gbit/s, pauses of up to 10 ms | 0.15 | 0.56 |
| But only one of over 2 ms. | four fetchers on 1 Gbit/s | a queue of 7.1 ms | 0.9 ms |

The next figures are from `NarrowLinks.*` at 100 Mbit/s. Two followers return, so the three others are all needed.

| rule | the group's writes without | with |
|---|---|---|
| A follower adopts from other followers, not from the leader. | 76% | 94% |
| Two laggards take their snapshots from different donors. | 79% | 93%, in half the time |

## On real processes

The scripts are those of the independent test, with each link shaped by `tc`. Each figure is from one run, before the rules for noisy hosts. All five replicas shared one disk.

| links; transfer | 9f0c80d8 | now | the link needs |
|---|---|---|---|
| 100 Mbit/s; one follower, 60 MB behind | 2 writes a second for 25 s; 350 MB from each peer | all the writes, for 8 s; 89 MB from one peer | 7.5 s |
| the same, after a failover | 36 view changes in 33 s | the same as above | 7.5 s |
| 1 Gbit/s; two followers, 450 MB behind | 4% of the writes for 22 s | **57 to 70%,** for 5 s | 4.5 s |
| 100 Mbit/s; three repairs of 36 MB | no answer for over 60 s | served after 7.2 s, on a busy machine | 3 s for one |

No belief lapsed. **The third row misses the 90%.** Its four clients each wait for one write of about 1 ms, and both donors are needed for every write. The laggards also write 240 MB/s to the voters' disk. We did not tell the disk's part from the queue's. No real link of 10 Gbit/s was tried.

**An empty replica is no faster on one machine.** With 9.5 million preloaded leases and 700,000 operations a second, it voted after 6.8, 6.9 and 7.8 s, against 6.9, 7.2 and 7.3 s. The runs' p99 was 12 to 14 ms, against 14 to 51.
In another run its snapshot took 3.5 s, and 1.5 s of that went by while the shared disk's syncs took up to 80 ms. The log took 1.6 s more. Its loop was 64% busy meanwhile.
A chunk of 1,344 bytes still travels as two datagrams, uncompressed. Changing that needs a new message.

## Wrong guesses

- **That jitter covers a noisy host.** On separate machines whose hosts took up to three cores, followers stayed in a view change for 2.5 s, where 0.5.0 took 0.4 s, and laggards hardly gained. The window had taken pauses for a queue.
  Three rules came of that: pauses do not count, the window carries three times the live rate, and a replica that the group waits for keeps a longer queue.
- **That a probe is harmless.** At 1 Mbit/s one item takes longer than a heartbeat. Each was probed for before it came, so no answer gave a round trip, and each was asked for 58 times. A copy now counts as a sign of life, and a silence that ends lengthens the next wait.
- **That only first asks should give samples.** After a burst of losses on a path of 70 ms, a drain had only retries to send. It never ended, and the transfer stood still.
- **That a forgotten ask is gone.** Its late answer matched a new ask for the same item, which gave too short a base. Such items now give no sample.
- **That the base can be the least of the last two seconds.** Two fetchers then each count the other's queue as distance. The base now rises only after a whole period at the least window, or one that was over 2 ms slower throughout.

## What is left

- A queue that is too short to show as delay overflows by about 8% of the asks, and votes are lost with them.
- The leader's gaps, and a follower's short ones, still use early retries at up to 80 MiB/s.
- A zone's return was not timed again.
