# An old proxy refused all records, and passed as healthy

**Found by:** an independent test, operators-7. After `upgrade finalize`, the only proxy came back on 0.4.0. All 40 puts failed as invalid, with the advice to finalize, and an etcd lease expired. `wait-healthy` exited 0, and `status` had no finding.

**Cause.** A frontend decodes each request to hash its secrets, and passes on one that it cannot decode as an empty one. We had reasoned that a frontend executes nothing, so that one of the last release could go on serving.
That holds only while a version adds no request. The sequencer did not know a frontend's release, and `status` flagged only frontends below version 3.

**Fix.** A frontend's heartbeat says which cluster version it has, in a byte that earlier releases send as zero. From version 5 the sequencer lists no frontend that lacks the committed version, so routes take its clients elsewhere.
The leader used to announce the version only to a sequencer whose batches were plain. It now also does so while the configuration is newer than the session, or a finalize from version 4 would go unheard until the next failover.
Any server that lacks the cluster's version is a finding, and such a frontend fails `wait-healthy`.

| option | verdict |
|---|---|
| The sequencer ignores the old frontend | No. It would count as a failing proxy, which is doubt, and a client that can reach nothing else would lose its leases too. |
| Prefer the newest release at every version | No. In a roll, the first new proxy would get every client. |
| Announce the version once a second, always | No. Nearly every session has heard it with its first batch. |

**What it costs.** One datagram for each `offer_interval`, from a change of the configuration until the next session. With two old frontends, `wait-healthy` fails until both are restarted.

**What is left.** A sequencer of an old release that stamps still lists every frontend, and a client that ignores routes stays where it is. Only the finding covers those.

**Tests.** `Directory.AFrontendThatLacksTheClustersVersionIsNotListed`, and `beside_old_release.py old-proxy` from both releases. `finalized` demanded that `wait-healthy` pass beside old frontends. It now demands the finding, and still that they serve the old calls.
