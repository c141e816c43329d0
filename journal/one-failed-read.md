# One failed read condemned an intact disk

**How it showed.** On three replicas one `pread` failed once during recovery, as when a shared storage path blinks. Each recorded `lost`, and only `accept-loss` was left.

**Cause.** Recovery took a failed read for a bad checksum, and that verdict is for good.

**Fix.** After a failed read the disk syncs a small file, and reads again. A path that is down fails the write, so the replica exits with no verdict. A bad sector
fails twice, and is damage as before. So is a fault that fails both reads but lets the write through.

Exiting at any failed read was tried. After a power cut the group needs all five, so one bad sector then kept the whole cluster down.

**Tests.** `Disks.OneFailedReadCondemnsNone`, and `Disks.OneWithAnUnreadableFile…` against the wrong fix.
