# Voting before or after the sync

The paper's replicas answer from memory. Ours vote only for what is on disk. `34c987f`
(`ALT_VOTE_BEFORE_SYNC=1`) votes at once and syncs behind. [The method, and the noise](alternatives.md).

| load | vote | p50 ms | p99 ms | p99.9 ms |
|---|---|---|---|---|
| the peak, 1% loss | after the sync (four runs) | 1.11 to 1.30 | 3.2 to 43 | 9.8 to 52 |
| | before (two runs) | 0.45, 0.41 | 1.3, 1.1 | 2.2, 2.4 |
| one client | after (one run) | 1.20 | 2.0 | |
| | before (one run) | 0.65 | 1.2 | |

It is the one alternative that is clearly faster. The sync is about 0.75 ms of the median at the peak,
and counts more than twice in p99, where a client first waits out a usual round trip and then retries.

We pay that. Otherwise a power cut could take back a lease that a client had been granted, and two
runners could believe that they hold it.
