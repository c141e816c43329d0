# A marker of a set that never granted stops intact disks

Still open. It came with [the fix in 34e7cab](a-marker-of-a-later-history.md), which stays, since the bug before it gave a lease two holders.

**Found by:** an independent tester of that fix.

**How it showed.** After a power cut the volumes mounted late, and a boot script's `init` began a second set, which was stopped while it still waited out `max_ttl`. The real volumes were mounted, and four machines were rebooted.
The five intact disks did not resume (D24), and an empty replica on the fifth machine did not help (D26). `status` forbade a reboot and advised `accept-loss` (D27), though a reboot of that machine brought back every lease.

**Cause.** A history gets into the marker once it has saved a session, which is `max_ttl` before it can grant. Its higher session number then refutes the real disks' log.

**Tests.** `SecondSet.ItsMarkerStopsNothingIfItNeverGranted` is expected to fail. Any fix must keep `SecondSet.ItsMarkerStopsTheFirstSetIfItHasGranted` passing.
