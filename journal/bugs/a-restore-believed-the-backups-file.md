# A restore took `max_ttl` from the file of the backup command

**Found by** an independent test of [the record of the longest TTL](../the-longest-ttl.md).

**How it showed.** A backup was taken with a file that said 60 s, of a cluster that allowed 10 s. Restored away from the record, it gave a cluster that allowed 60 s.
That one was lost too, and an older backup was restored beside the record. A lease had two holders for 46 s (B1, D36).

**Cause.** One number served to lengthen the wait and to cap the successor's `max_ttl`. The command's own file is sound for the first, and not for the second.

**Fix.** The cap is the highest `max_ttl` in the backup's state. It costs nothing.

**Test.** `recoveries.py edited-for-the-backup` in `tests/faults` failed before.

**What is left.** The tester also read this. A raise is lost in a disaster, together with the record, and `--record-is-gone` makes a new one. A backup that has the raise is then restored elsewhere, and allows longer leases than that record knows.
After a third disaster, a restore beside the record waits too briefly. `recoveries.py lost-raise` is expected to fail.
To make no record after any recovery would close it, but every later recovery would then wait for an operator. That is [the trade that was declined](../what-no-server-can-know.md#where-each-case-stands) for the record as a whole.
