# One space took 13 times its quota in memory

**Found by:** an independent test of 9f0c80d8 (access-2).

**How it showed.** A writer rewrote a few records, whose values grew from 513 bytes to 32 KiB. The space never kept over its 64 MiB. Each replica grew by 1,230 MiB, of which about 400 were its log, and an etcd front by 872, in 2 of 2 runs (X68). The same writes from the largest size down took 545 and 203 MiB. By extrapolation, a space of 1 GiB would take over 10 GiB on every replica at once.

**Cause,** from reading the code. The lease machine's `Pool` splits blocks, but never merges or returns them. So each power of two can keep up to twice the quota.

## Still open

Memory that a quota has freed should serve any size. No fix has been tried, and no test shows it yet.
