# Backpressure from a full journal

With 90,000 large acquires a second and 2.5 million leases, snapshots took so long that the journals
outgrew their 1.25 GiB. Replicas exited together, and then again after every restart.

## Who slows down

The plain cure is for a full replica to stop appending. Its votes then stop, and so do the stamps. But
all replicas have the same load, so the whole service would stall for the rest of a snapshot: holders
would stop believing, and the failure detector would change views in vain. The story
`Backpressure.SlowSnapshots…` fails with that design, which is kept as the patch
`tests/mutants/journal-slows-no-stamp.patch`.

So the stop is only the last resort. From half full, the sequencer lowers its rate in proportion to the
room that is left ([the rules](../docs/internals/storage.md#backpressure)). Requests then wait where renewals go
first, and every stamp is answered as promptly as ever. The room falls by a factor of e every 10 s, so
with the default bound the rate starts at 48 MiB/s and is 2 MiB/s after 32 s. These are calculated, and
the 10 s were not tuned.

The load that had killed the replicas was run again, on a machine so busy that it reached a fifth to a
third of its rate. With the default bound it made 2.7 million leases, and no journal had more than 87 files
for its 160 segments. With a bound of 80 MiB, snapshots of 400 MB and one minute of load, 25,466 stamps were
slowed, no journal filled (112 files at most), and no replica exited.

## Deadlocks

Seeds now draw bounds as small as 16 KiB, and found two deadlocks in the drafts.

- A full replica waited for a snapshot before it fetched a view's log, if anything was saved since its
  last snapshot. But a deposed leader's state is speculative, so its snapshot waited for that very view
  (1 seed in 3,000). Now a replica waits only if its whole log is saved.
- After a restart, the journal did not know what the snapshot covered. Full of old entries and promises,
  it took no entry, and with no entry there was no new snapshot (3 in 20,000).

Then 20,000 seeds passed. `FullWals.AllReplicasRestart…` restarts three real replicas with journals
over the default bound.
