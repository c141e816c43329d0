# Keeping preparation and snapshots out of the journal's way

The set-up is that of [journal-writes.md](journal-writes.md): five journals at 17 MB/s on one disk.

## Segments are written before they are used

| the journal writes to (thread, four runs) | p50 ms | p99 ms | p99.9 ms |
|---|---|---|---|
| blocks written before | 0.59 to 0.76 | 1.1 to 1.7 | 1.5 to 2.5 |
| a file from `fallocate` | 1.03 to 1.08 | 2.1 to 2.5 | 2.9 to 4.1 |
| a growing file | 1.10 to 1.12 | 2.2 to 2.9 | 3.5 to 41 |

So files are filled with zeros first, and reused. The question was when.

- *All at `init`:* 64 MiB for each of five took 0.36 s, so the full size would take about 2 s and
  1.8 GB for every cluster, however idle or short-lived. Not built.
- *Just ahead of need:* built first. A fresh cluster under load then prepares for about its first 18 s.
  Against reused files, the median was higher in six of seven pairs of runs, by 0.35 to 0.9 ms, at a
  load average of 12 to 23. The tails were too noisy to compare.
- *Early, once the journal proves busy:* kept. Each segment used earns eight, up to 44. At the paced
  rate that should be over about 8 s into a full load (by arithmetic), and an idle replica stays at
  40 MiB. If no file is ready, the journal grows a new one rather than wait.

`format` takes 2 to 3 ms. A first start takes 60 to 85 ms, and a restart with 80 MB of journal 0.5 s,
five at once on the busy machine.

## Snapshots are small, paced, direct writes

The snapshot writers were switched on and off every 250 ms, so that both halves saw the same noise.
Two runs of 5 s each, at a load average of 15 to 17; the figures are off, then on, in ms.

| writers, piece, pace | MB/s each | p50 | p99.9 |
|---|---|---|---|
| one, 64 KiB, 64 MiB/s | 39, 43 | 1.05 to 1.11, 0.70 to 0.76 | 9.5 to 8.1, 7.2 to 9.9 |
| one, 64 KiB, none | 182, 203 | 0.54 to 0.68, 0.52 to 0.60 | 4.2 to 12.9, 4.5 to 3.5 |
| five, 64 KiB, 32 MiB/s | 29, 30 | 0.55 to 0.64, 0.55 to 0.63 | 7.3 to 8.0, 4.9 to 7.2 |
| five, 64 KiB, 64 MiB/s | 41, 45 | 0.87 to 1.33, 0.70 to 0.85 | 7.8 to 7.5, 10.7 to 6.4 |
| five, 32 KiB, 64 MiB/s | 36, 34 | 0.61 to 0.87, 0.71 to 1.02 | 13.7 to 17.4, 7.8 to 26.9 |
| five, 256 KiB, 64 MiB/s | 63, 63 | 0.63 to 1.00, 0.66 to 0.79 | 9.1 to 48.3, 4.5 to 9.1 |
| five, 64 KiB, none | 125, 187 | 0.79 to 2.05, 0.47 to 1.42 | 10.2 to 13.7, 22.0 to 3.9 |

We kept 64 KiB and 64 MiB/s. Half that pace disturbs less, but would keep a laggard waiting over 3 s
for its donor's snapshot. Whether snapshots show in p99.9 is **not settled**: the machine's own noise
was larger than their effect. Pacing stops when the journal is idle, as it is on a laggard: 100 MiB
then took 0.24 to 0.39 s.

A later measurement, on a quiet machine, sorted the 100 ms windows of `peak-loss` by who was writing a snapshot. In two runs of 40 s the median window's p99 was 2.3 and 2.4 ms
with no snapshot, 2.3 to 2.6 with followers', and 2.5 to 3.0 with the leader's. At 24 MiB/s it was 2.2 to 2.5 in all windows, but snapshots then overlap for half of the time. The pace stayed.

Snapshot files are reused too, and published by their header, so there is no rename, delete or
discard for a sync to wait behind. That was reasoned, not measured.

A donor reads on the replica's thread, with its own read-ahead of four pieces, since the kernel's was
8 MiB at a time here. At 80 MB/s, fetching and checking a piece took 70 to 105 us, 120 to 160 us at
p99, and at most 0.45 ms.
