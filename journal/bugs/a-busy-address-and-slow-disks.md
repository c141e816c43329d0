# Slow disks expired the leases behind a busy address

**Found by:** the review of deb9149.

**How it showed.** Nine holders of 1,000 leases shared an address, and syncs took 55 ms. All 9,000 leases expired.

**Cause.** A host had 256 renewals for each round trip, however long that was.

**Fix.** The sequencer raises that cap by 256 for each 25 ms that a save takes, up to 1,024. A host's caps at all listed frontends must fit half of the log's window.
Following the frontend's own round trip was tried first: a flood lengthened it, and so raised its own cap, until lease time ran at 3%.
The usual time to save will not do either: it takes seconds to follow a disk that turns slow.

**Tests.** `SmallWindows.SlowDisksExpireNoLeaseOfNine…`, `Directory.SlowCommits…`, and `UrgentFlood.OfOneHostAtEveryProxyDoesNot…` for the first try.

**Cost.** A heartbeat's reply has a new field. There is [still a limit](../holders-against-waiters.md), up to four times as high.
