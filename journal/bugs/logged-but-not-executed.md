# Entries that were logged but not executed

**Found by:** an independent tester of the operator's tools.

## `shorten-wait` overlooked a lease

**How it showed.** After `halt_at_slot` and `accept-loss`, `shorten-wait --longest-ttl 1s` was accepted, though every disk's log held a lease of 60 s. That lease could get a second holder.

**Cause.** The longest known TTL came from one replica's state. That ends at its sync point, or at the halt, and a leader may have answered later entries.

**Fix.** Each replica that takes the order reads the TTLs in the rest of its log, without executing it. The command gives the source the longest, of all the replicas whose logs go beyond the source's state.

**Test.** `Halted.AnAcceptedLossIsNotShortenedBelowALease…`.

**Cost.** The order and a replica's report have one more field each. A request in those entries counts even if it was refused, so `--holders-are-gone` can be needed where no such lease was granted.

Those entries are still not executed, which [can lose a confirmed cordon](a-cordon-beyond-the-sync-point.md).

## `backup` hung at `halt_at_slot`

**How it showed.** It warned that the cluster was not serving, and then waited five minutes for a snapshot.

**Cause.** It asked for the donor's sync point, which a halted replica never executes.

**Fix.** It asks a halted donor for what that has executed. The warning stays: such a backup lacks the later writes, and a restore of it knows nothing of their leases.

**Test.** `Halted.ABackupHasWhatWasExecuted…`.
