# Bytes that were overwritten under running replicas

**Found by** reading the guarantees. It was a known issue, and [listed among those that no server can know](../what-no-server-can-know.md#a-fifth-attempt). An independent reader refuted that: a running replica can notice, and has a sound state to mend from.

**How it showed.** A few old bytes were overwritten in the journals of five running replicas. At their next start all five disks were `lost`, and only `accept-loss` went on (B15).

**Cause.** Nothing read those bytes until the restart. A quiet replica replaces its journal only after 256 MiB of log.

| option | verdict |
|---|---|
| inotify | By reading: an event does not say who wrote, and the replica itself keeps opening, writing and closing these files. Another machine's write to a network file system gives none. |
| The files' change times | The newest segment's always changes, and a quiet replica has only that one. `touch` and `chmod` change them too. |
| Verify or take a snapshot at a clean stop | It does nothing for a crash, and a large state does not fit the time that a stop has. Not built. |
| Exit on damage | That throws away the only sound copy. |
| **A scrub, and a new snapshot on damage** | Chosen. It judges only checksums, as a start does, so copying or touching files is no alarm. |

**Fix.** `Scrub` reads back the journal and the latest snapshot in the background. On damage the journal begins a new segment, the replica takes a snapshot, and a second new segment frees all the earlier ones.
It never stops a replica. No read begins while one such replacement is under way, so a group that cannot save anything uses only one more segment.

**Cost.** Each replica reads up to 1 MB a second, even when idle. No format changed. In four runs each of `peak-loss` at half its rate, on 32 quiet cores:

| | p50, ms | p99, ms | p99.9, ms |
|---|---|---|---|
| before | 1.04 to 1.19 | 2.4, 2.5, 2.8, 5.4 | 4.2, 4.7, 4.7, 10.7 |
| with the scrub | 1.04 to 1.13 | 2.7, 2.8, 2.8, 2.9 | 5.4, 5.9, 7.5, 10.3 |

The first run was disturbed. Without it, the scrub seems to add 0.2 ms to p99 and about 2 ms to p99.9.
An independent test, with one run each on a busy machine and disks slowed to 125 MB/s, saw p99 go from 8 to 11 ms, and 10 MB more memory. With 416,000 leases a round took over 210 s.

**Tests.** `Disks.BytesThatAreOverwritten…` was expected to fail. It now waits for the mending and not for 2 s, and demands that no disk is lost and that the lease is held.
`Disks.ASnapshotThatIsOverwritten…` and `Disks.FilesThatAreOnlyCopiedOrTouched…` are new.

## What an independent test of the scrub found

| how it showed | cause | fix | test |
|---|---|---|---|
| A snapshot's header was overwritten, no alarm came, and the restart lost the disk. | The scrub read only the pieces. | It also reads the header and the table of pieces, as a start does. | `Scrub.MendsTheHeaderOfAnyFile`, `Scrub.MendsASnapshotsTableOfPieces` |
| A segment with a damaged header was replaced, and the restart lost the disk all the same. A spare's header did that too. | The header stayed in the spare file, and a start cannot know that it was not the journal's end. | Each round reads the spares' headers, and zeroes a damaged one. | `Scrub.MendsTheHeadersOfAllFilesAtOnce`; `Disks.AHeaderThatIsOverwritten…`, which was expected to fail |
| With `resident_log_bytes = 0` and reads that always fail, an idle replica had 155 journal files after 40 s, against a bound of 16 (D32). | Each replacement closed two nearly empty segments, which the log's tail then kept, outside the bound. | The scrub pauses while such segments exceed half the bound. | `Scrub.RepeatedDamage…` |
| With little of the log in memory, a second damage raised no alarm in 55 s. | The first fix of the row above, in 3974bdd2, paused the scrub for even one such segment. | The same. | The same |
| A spare's header went bad again after it was zeroed, and the replica exited. | In 3974bdd2 the tamper check took the page of zeros for a sample of the journal. | The write is shorter than a page, so it is not sampled. | `Disks.ASparesHeaderThatIsOverwrittenAgain…` |
| A stuck bit in a spare's header hid all other damage. | In 3974bdd2 a round ended only once no spare was damaged. | A round reads the spares once. | `Scrub.GoesOnPastASpare…` |

Zeroing a header is safe for the reason that reusing the file is: it is written only if the file is a spare at that moment, and in the lane that frees and reuses it.
So even a wrong read can do no harm. `Scrub.LeavesADamagedSpareAlone…` and `Scrub.APowerCutAtAnyWrite…` check that.
Zeroing every replaced file at once was rejected, since a sync for each would hold up the journal.

**Cost.** A round has two more reads of half a second each, and reads a page of each spare. A pause lasts until the log's tail has moved on, which can take hours on an idle replica.

## What is left

- A replica that stops before the scrub comes round, which can take minutes, is as before. A faster scrub would narrow that. None closes it, since the power can fail just after the overwrite.
- Damage that was found while the group could save nothing was not mended. [That is now fixed](damage-in-an-outage.md), but for a leader's snapshot.
- A dropped segment keeps a damaged header while the log's tail is read from it. A restart now [repairs that](../repairing-holes.md) with no peer.
  Zeroing the page would destroy entries that the replica may read back. A fix would have a replacement trim the log's tail, and free such segments without waiting for a new one. That was not tried.
- A disk whose reads always fail takes a snapshot and logs an error twice a second. Nothing backs off. `status` shows it only while a replacement is under way.
