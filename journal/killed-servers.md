# Noticing a killed server in milliseconds

A replica learns that its leader is dead from the ICMP "port unreachable" that its next datagram
draws, instead of waiting for the failure timeout, which was then 80 ms. We assumed that the port closes when the
process is killed. It does not: the kernel frees the memory first, and the sockets last.

| resident memory of a test process | from SIGKILL until its port was unreachable (two runs) |
|---|---|
| 1 MB | 2.7, 3.3 ms |
| 100 MB | 24, 25 ms |
| 600 MB | 146, 175 ms |

So the hint worked in tests, where replicas are small, and would not have for a full one.

- *A second process that shares the address space,* so that the memory is freed after the sockets
  close. Only reasoned about. The marker's lock would outlive the replica and block a quick restart,
  and whatever kills a whole control group would kill both.
- *Huge pages,* of which there are 512 times fewer to free. Kept. glibc has a setting for it, but only
  at start-up, so a server runs itself again with that setting (`server/process/huge_pages.h`).

The leader was killed with a million leases (352 MB), at 10,000 operations a second, on a busy machine
(load average 23 to 31 on 32 cores). The first four runs alternated.

| pages | longest stall at the clients | peak memory |
|---|---|---|
| small | 80, 91 ms | 352 MB |
| huge, set by hand | 14, 16 ms | 354 MB |
| huge, as shipped | 16, 12 ms | 353 MB |

Not measured: the first touch of a huge page clears 2 MB on the request path, which may show in p99.9
while the tables grow. `GLIBC_TUNABLES=glibc.malloc.hugetlb=0` turns it off for a comparison.
