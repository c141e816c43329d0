# A front forgot that it was cut off

**Found by:** independent tests of the etcd front (etcd-8, public-2, design-5, etcd-10).

**How it showed.** With one front of three cut off, up to 17 of 240 leases of 10 s expired, and rivals took running holders' locks. `/health` gave 403 for a revoked key.

**Cause.** An outage was an event: when a poll timed out, the front ended its streams, and went on accepting new ones. Go's client picks fronts in turn, so it could lose 5 s twice.

**Fix.** `Standing` is a state: current, loading, cut off or denied. Every refusal, and the end of every wait and stream, follows from it. Three choices in it:
- **It counts its own ticks, not the clock.** A front that wakes from a pause would otherwise refuse everybody before it had read its socket.
- **It tries a renewal before it calls itself cut off.** An overloaded cluster starves polls and still serves renewals. Judged by polls alone, all fronts would refuse keep-alives together, and lose every lease.
- **Only keep-alives end after a second.** Watches and waits still get `--timeout`, and a stream is told `no leader` no sooner, since Go's client gives up for good at that text.

**Tests.** `TestAFrontThatIsCutOffSendsKeepAlivesAwayBeforeItsTimeout`, `TestAFrontWhoseKeyIsRevokedShowsNothing`. `TestAFrontWithNoClusterRefusesAndThenRecovers` now expects `no leader` where it expected a timeout. No test overloads the cluster so that only the renewal passes.

**Cost.** In an outage of the whole cluster that lasts from 1 s to 5 s, new calls fail as `no leader`, where they used to wait and succeed. A longer `--timeout` lengthens that second. The tests' fronts use one, so that a busy machine is no outage.
