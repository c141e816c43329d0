# A dead Kubernetes leader was not replaced while the service was in doubt

**Found by:** an independent test (edge-t1).

**How it showed.** With two of three proxies dead, the standbys led 60 s after the leader died. A caller that kept trying took 20 s.

**Cause.** `Lock.Get` showed the overdue lease as a holder. So client-go never tried to acquire, and the service heard no rival.

**Fix.** An overdue lease is shown as not found. The `Create` that follows tries four times a second for as long as the holder is overdue, since client-go's own pauses are longer than a try counts.
A place in the queue would also count, but the candidates that lose would then sit in it, and not report the new leader.

**Cost.** Each candidate makes eight calls a second while the leader is overdue.

**Test.** `TestADeadLeaderIsReplacedWhileTheServiceIsInDoubt`.
