# A slow follower's backlog filled its memory, and later stopped the service

**Found by:** an independent test of 9f0c80d8 (limits-1, limits-2 and core-3).

**How it showed.** One follower's disk wrote more slowly than the log grew. Clients noticed nothing, and `status` warned of it.

- **An outage (limits-1, P5b).** When two other replicas then failed, nothing was answered until that follower had written its backlog. After 40 s at 5 MiB/s under `narrow-peak`, the outage lasted 40 s, until the other two returned. On one machine, 15 s at 1 MB/s cost from over 30 to over 60 s. With no backlog, the same disk cost 1.3 to 2.2 s.
- **Memory (limits-2, core-3, N73).** With ten million leases and 2 MiB/s, the follower grew from 3.5 to 7.5 GB, beside a peer's 3.9, and its loop once stopped for 4.2 s. With hung syncs and `resident_log_bytes` of 32 MB, 400 MB of writes grew it by 525 MB, and its peers by about 70.

**Cause,** from reading the code. `Follower::extend_log` bounds only the entries that the group has not saved, and the leader keeps moving that point. Only durable entries leave memory. So the backlog can reach the journal's bound: 1.25 GiB, or about 9 GB for ten million leases. All of it then goes into one write, and votes wait behind that write.

## Fix

A follower appends nothing while the committed entries that it has yet to write would take over half a second, and no write takes more of them than that.

**Tests.** `Backlog.AFollowerWhoseDiskHangs…` was expected to fail, and passes. The simulator's disks can now be limited in bytes a second, and its trial `slow followers` draws them. The bench has `slow-follower.toml`.

## Still open

A needed follower must still write the log that it lacks, or a snapshot. A design in which it voted first [was built, and lost committed writes](../slow-followers.md). `Backlog.AFollowerThatIsFarBehind…` shows the outage, and is expected to fail.
