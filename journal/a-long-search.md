# The search for a frontend outlasted a lease

**How it showed.** Proxies 0 to 14 of 32 died, and clients could not reach the sequencers. Up to 12 of 300 leases expired.

**Cause.** A client tried the proxies in the file's order, 200 ms apart, with a sequencer between each two. A lap took 12 s.

**Fix.** In all three libraries a lap takes at most 1.8 s, and has each sequencer once. Without the second part, the sequencers got half of the whole fleet's search.

**Tests.** `ProxyOutage.NoLeaseExpiresWhenNearlyHalf…`, `ProxyOutage.ASearchAmongManyProxies…`, and the scenarios of rules 6 and 7.

**Cost.** With 64 proxies a searching client sends 36 datagrams a second, up from 5.
