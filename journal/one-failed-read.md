# One failed read condemned an intact disk

**How it showed.** On three replicas one `pread` failed once during recovery, as when a shared storage path blinks. Each recorded `lost`, and only `accept-loss` was left.

**Cause.** Recovery took a failed read for a bad checksum, and that verdict is for good.

**Fix.** After a failed read the disk syncs a small file, reads it back, and tries again. A path that is down fails the write or the reading back, so the replica exits with no verdict. A bad sector
fails twice, and is damage as before.

Exiting at any failed read was tried. After a power cut the group needs all five, so one bad sector then kept the whole cluster down.

**Open.** A passing fault that fails both reads of one file, but spares the small one, looks just like a bad sector. The files are kept as `damaged-*`, but no later start
tries them again. That was not attempted: the disk would have to show that it has promised nothing since. `Disks.OneFileThatIsUnreadableForOneStart…` is expected to fail.

**Tests.** `Disks.OneFailedReadCondemnsNone`, `Disks.APathThatWritesButCannotRead…`, and `Disks.OneWithAnUnreadableFile…` against the wrong fix.
