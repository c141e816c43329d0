# In doubt, a gang that kept trying challenged one part at a time

**Found by:** an independent test of 9f0c80d8 (leases-4 and record-7).

**How it showed.** A holder of many single leases died in doubt, and a gang that may not wait asked for its names five times a second. A gang of 256 was granted 13 to 14 s after their deadline, and one of 300 after 19 s. One of 1,024 was still `busy` after 40 s (X24, X25). A gang of 64 took under 1 s, and a waiting gang of 300 took 2 to 3 s. A waiting gang of 16,384 took 4 to 9 s, on a busy machine.

**Cause,** from reading the code. Once one part has been refused, `Registrar::add_members` returns before it challenges the holders of a later part. So each part's rival's time begins only when the part before it is free.

## Still open

A refused gang should be a rival for all its names, as `acquire_all` is. No fix has been tried. `Overdue.AGangThatKeepsTrying…` is expected to fail: its gang of 256 is 14 s late.
