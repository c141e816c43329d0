# The wait for proxies expired live leases, and kept dead ones

[Later work](../known-issues-by-cause.md) mended some or all of what this entry leaves open.

**Found by:** the review of deb9149.

**How it showed.** Where clients can reach only the proxies, 35 s without them expired every lease. So, for some leases, did one proxy that returned from a power cut
before the others. And with the proxies long dead, each restart of a sequencer, or of a proxy that kept crashing, began the 30 s of slow lease time again.

**Cause.** The 30 s ran even while no client could be served. They belonged to a sequencer's process, and a proxy that it had never heard did not count.

**Fix.** The proxies in the file count. Lease time and the 30 s stop while most proxies fail and no client is calling: nobody waits for a lease then. A call counts for 2 s,
since a waiter polls more often; at first it counted for good, and one stray read expired every lease. Health checks and dead keys do not count.
The frontends hand what is left of the 30 s on to the next sequencer, and a proxy counts for no longer than it ran.

**Tests.** `TotalProxyOutage.*`, `ProxyOutage.NoLeaseExpiresIfOneProxy…`, `DeadProxies.*`, `DeadProxiesAndFewClients.*` and `Directory.*`.

**Cost.** Heartbeats and their replies have new fields. While most proxies are dead and hardly anyone calls, a dead holder's lease outlasts the 30 s;
see [what is left](../holders-against-waiters.md). Each call counts for 2 s, so a caller every 5 s stretches the 30 s to about 75 s.

The fix stays, because the old bug was worse: every running holder of a fleet lost its lease, where now a dead holder's lease waits in a cluster that nobody is using.
The servers see the same in both cases up to the first call, so no rule can answer that call rightly in both. A client that waits is served after 30 s and the rest of the TTL.

## A key's grace stood still too

A grace is kept in lease time, so a rotated key worked for as long as that was slow or stopped (D50). Each batch now says how much time the slowdown has withheld since the last one, and that
comes off every grace. An outage still does not count: the operator may not even have the new key yet. A second clock was not built, since it would change the snapshots, and so the backups.
A batch is one byte longer, and a batch that is lost for good makes a grace late by its part. `DeadProxiesAndFewClients.AKeysGraceEndsOnTime`, `LeaseTime.Withholds…`.
Lease time that stops while calls are answered [still stretches a grace](stopped-lease-time-stretches-a-grace.md).

## Still open: the wait can end too soon

**Found by:** an independent tester of the core, at 7e52f1d. In both cases a running holder that could reach only the proxies lost all 20 of its leases (P7c, P5d).

- **A client calls in vain.** Replicas and proxies were down for 38 s, and the proxies returned 5 s after the replicas. A call at a sequencer's frontend kept the 30 s running even if nothing was answered.
  The missing rule is that the 30 s stop whenever lease time does, but a standby has no lease time. **That case is fixed:** a call now counts only while the sequencer hears a majority (`ProxyOutage.…InVainWhileTheReplicasAreDownToo`).
  It costs a standby that was cut off from the replicas the rest of its wait, if it then takes over. Replicas that are up and do not serve are still missed, as when three wait for the rest after a power cut, and `…InVainWhileTheReplicasSaveNothing` is expected to fail.
- **The proxies had been silent before.** Their links were cut for 0.5 s, and 14 s later they were down for 23 s while another client was served. A proxy counts for no longer than it has run without a break,
  and its heartbeats name no incarnation, so a silence of 300 ms looks like a crash. To drop that rule would let one proxy that keeps crashing slow all handovers, and to name the incarnation changes the wire format.
  `ProxyOutage.OfUnderHalfAMinute…` is expected to fail.

## Still open: a standby can wait again

**Found by:** an independent tester of ec0d20d. The proxies had been dead for 42 s, and handovers were on time again. After a failover, a dead holder's lease of 3 s lasted 29 s (P8a, D44).

- The standby had been paused, or cut off from the replicas, so its own 30 s had stood still. The cut is a regression of ec0d20d. It stays, since the old bug expired running holders' leases.
- The standby had restarted with a file that lists the proxies, while the stamping sequencer still ran on one that lacks them, and so did not pass on that the wait was over.
  The runbook's [new procedure](proxies-that-the-sequencers-file-lacks.md) makes that mix usual until both have restarted.

No fix was tried. `DeadProxies.AreNotAwaitedAgainByAStandby…` are expected to fail.

## Still open: both sequencers forget

**Found by** a simulation of [the contest that once took over a minute](../flaky-tests.md). Each process stalled for up to 700 ms every 8 s, both proxies died, and six clients took turns at a lease of 300 ms.
Without stalls, sixty turns took 47 s. With them, 21 of 200 seeds took over 60 s, and one 104 s. Without a controller, none of 50 did.

**Cause.** Once the proxies are dead, only the sequencers and their frontends know that the 30 s are over. In the traced seed both stalled together, and the controller restarted both. They then await the proxies again, and a dead holder's lease is 30 s late (P8a, D44).

After a power cut the sequencers start in the same state, and must wait. To tell the two apart, the end of the wait would have to be in the log. That changes the steering of lease time and a format, and was not tried.
`DeadProxies.AreNotAwaitedAgainAfterBoth…` is expected to fail.
