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
The [34 leases of a starved load generator](../flow-control.md#servers-that-are-starved-of-cpu) look alike, but were not run again.

**Fix.** In all three libraries, a search that is late makes up for the tries that it missed, up to three at once. It sends no more than it would have sent on time.

**Tests.** `ProxyOutage.NoLeaseExpiresThoughItsHolderStalls…`, and a scenario of rule 6.

## The search still counted turns

**Found by:** a rerun of the review's reproduction.

**How it showed.** With proxies 0 to 14 of 32 dead, 14 of 300 leases expired in one run, while the holders' process stalled for at most 0.59 s. In the simulator, stalls of 0.4 s do it.

**Cause.** The three copies took a turn each, the first try a fourth, and every later turn made at most four tries. The longest search needs 18. With stalls of 0.6 s, a due renewal has three turns.

**Fix.** In all three libraries, silence is measured by the clock, and not in turns. A process that is 100 ms late with a copy, and has heard nothing, searches at once. It begins with its own frontend, so a pause
does not drive it away. That turn makes up to four tries, which ends most searches. The next makes up for all that the first lap has missed.

**A fix that was wrong.** With no limit on any turn's tries, 300 clients in one starved process sent and read so much that their stalls grew. Hence the limit on the first turn, and after the first lap.

**Tests.** `ProxyOutage.NoLeaseExpiresThoughItsHolderHasOnlyThreeTurns…`, and three scenarios of rule 6.

**Cost.** A stalled process whose datagram was lost sends its calls to up to three other frontends, and may stay with one of them until it asks for its route again.

**Limit.** A process with fewer than three turns in 2 s can still lose its leases. In Python a renewal also takes about four turns of the event loop to leave, so one whose every turn takes 0.4 s can too.
P7 assumes that [the holder runs](../../docs/guarantees.md#what-promises-7-and-8-assume).
