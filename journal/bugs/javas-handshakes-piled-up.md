# A short pause of a gateway cost Java its leases over TLS

**Found by:** an independent test of [the move to one thread](javas-silent-doubt.md), which caused it.

**How it showed.** A client held 3,000 leases of 10 s over TLS, and its gateway paused for 3 s. Nearly all lapsed, and up to 2,255 were still unsafe at the end (N45).

**Cause.** Only the loop's own work paced renewals, and a handshake with a silent gateway costs little. So over 2,000 piled up, and the one thread needed 6 to 8 s for them when the gateway resumed.

**Fix.** At most 64 renewals begin after the latest answer to one. After that, 8 begin in each quarter of a second, on new connections. The same holder then had under 200 sockets, and no lease in doubt.
A plain limit on open renewals would not do: one hung gateway behind a load balancer would fill it.

**Test.** `SilenceTest.fewRenewalsBeginWhileNoneIsAnswered`.

**Cost.** After an outage, renewals resume up to 250 ms later. A silence of 250 ms costs a busy client its idle connections.

**What remains.** Once answers come, a backlog can still open hundreds of connections. With 400 leases behind an HAProxy with `maxconn 400`, on overloaded cores, leases lapsed after 4.5 s of silence, with or without this fix.
Each answer lets 64 more renewals begin. Those that open a connection beyond the balancer's limit hang, and are repeated up to an eighth of the TTL later.
With TTLs of 10 s and `maxconn` from 50 to 150, recovery took up to 1 s longer than at 400, and no lease lapsed. `SilenceTest.aBacklogOfRenewalsFitsALoadBalancer` is expected to fail.
A window of 64 renewals beyond the newest answered one was considered, and not built: at 100 ms an answer it allows 640 a second, and 1,000 leases of 3 s need 1,000.

Keep-alives make 64 requests enough for most holders, so the window was thought through again, and again not built. Leases that are renewed alone still need more, as all do beside a gateway of 0.4.0.
A window that grows with their number and the time of an answer would serve them. But on overloaded cores that time grows with the window, so the case above would stay as it is. This is reasoning; nothing was run.
