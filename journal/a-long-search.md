# The search for a frontend outlasted a lease

**Found by:** the review of deb9149.

**How it showed.** Proxies 0 to 14 of 32 died, and clients could not reach the sequencers. Up to 12 of 300 leases expired.

**Cause.** A client tried the proxies in the file's order, 200 ms apart, with a sequencer between each two. A lap took 12 s.

**Fix.** In all three libraries a lap takes at most 1.8 s, and has each sequencer once. Without the second part, the sequencers got half of the whole fleet's search.

**Tests.** `ProxyOutage.NoLeaseExpiresWhenNearlyHalf…`, `ProxyOutage.ASearchAmongManyProxies…`, and the scenarios of rules 6 and 7.

**Cost.** With 64 proxies a searching client sends 36 datagrams a second, up from 5.

## A holder that was short of CPU

**How it showed.** With every second proxy of 32 dead, and all on four cores, 16 of 300 leases expired in one run of four. The 300 clients shared one Python process, which stalled for up to 0.46 s.

**Cause.** Not the servers: with 200 busy loops on the proxies' core, lease time slowed and no belief lapsed. With three on the holders' core, the least margin fell from 1.6 s to 0.02 s.
A log of their datagrams showed why. Each step of the search waited for a turn of the process, 100 to 200 ms where 53 ms were meant, and an unlucky client needs seven steps.
The [34 leases of a starved load generator](flow-control.md#servers-that-are-starved-of-cpu) look alike, but were not run again.

**Fix.** In all three libraries, a search that is late makes up for the tries that it missed, up to three at once. It sends no more than it would have sent on time.
The three copies before a search still take a turn each, since a pause must not drive a client from a frontend that works. So stalls of well over 0.4 s, one after another, still cost leases:
P7 assumes that [the holder runs](../docs/guarantees.md#what-p7-and-p8-assume).

**Tests.** `ProxyOutage.NoLeaseExpiresThoughItsHolderStalls…`, and a scenario of rule 6.
