# Failing name lookups ended Java's leases

**Found by:** an independent test of the clients.

**How it showed.** The gateway's name stopped resolving, and a rival held the lease 40 s later, though the gateway and its connections were up (N70).

**Cause.** The JDK looks the name up for each request, and remembers it for 30 s. It did so on the thread that renews.

**Fix.** Requests by name begin on a thread of their own. If the lookup fails or takes 50 ms, the request goes to the last address that reached a gateway, and TLS still sends and checks the name.
The JDK's own setting for stale names needs Java 21, and would change the whole process.

**Cost.** One thread, and one request with no key for each new address. On a connection to that address the JDK also accepts a certificate for the address itself.

**What remains.** The JDK lets no library set `Host`. A load balancer that routes by that header would give the key to another service, so the client first tries the address with no key, and never uses one that fails.

**Test.** `KeepingTest.callsGoOnWhileLookupsFailOrHang`.
`KeepingTest.callsGoOnWhileLookupsFailThoughABalancerRoutesByHost` is expected to fail.
