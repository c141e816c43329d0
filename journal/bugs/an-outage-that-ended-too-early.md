# Lease time ran before the holders were back

**Who found it.** A run on separate machines, an independent test under stress, and [a test of the promises](a-turn-during-a-search.md).

**How it showed.** After a power cut, leases that were renewed by hand with a second or less left were gone (P7c, P5d): 2 to 83 of 4,200 if half of the proxies started late, and a few under heavy load. A first waiter lost its turn in the same way.

**Cause.** Lease time ran as soon as half of the proxies served. Holders were then still trying the dead ones, at 180 ms each, or waiting in the backlog of one proxy, which the others outvoted.

**Fix.** [An outage lasts until the holders are back](../what-lease-time-counts.md). `Recovery` keeps the clock stopped until no frontend is late, and, if most frontends were gone, until a search has passed every address that may be dead.

At first a restart of both sequencers also waited for a search, 0.8 s each time, though the proxies had kept the calls. An independent test found that. A heartbeat now says whether its frontend is new (`LeaseTime.ARestartOfAllSequencers…`).

**Cost.** After a power cut, or an outage of most proxies, handovers are 0.4 to 1.8 s later. A frontend that stays late after any outage of a second makes that up to 10 s. Reads go through the log for up to 640 ms of a session that begins so.

**Test.** `WholeOutage.ALateRenewal…`, `ProxyOutage.AFirstWaiterThatStillSearches…`, `WholeOutage.OfTheReplicas…` and `WholeOutage.TwentyPowerCuts…`. At 3615f92 each of those twenty lost about 700 of 1,200 leases.
On real processes, 20 power cuts beside up to 60,000 offered calls a second lost none of 4,200 leases of 3 s, renewed by hand or by the library. Without the fix, three cuts lost 20.

## A sequencer that started late

**Who found it.** A rerun of those power cuts on starved cores, which lost leases in 3 runs of 5.

**Cause.** Only a sequencer that had seen the frontends start knew of the recovery. One that started a moment later found them in service, as after a restart of its own. If it then took over, lease time ran at once.

**Fix.** A heartbeat says for how long its frontend has been in service, up to 10 s. Once half of the frontends serve, a sequencer works out from that how much of the search and of the 10 s is left.
`status` and `tidelock_sequencer_slows_lease_time` now also show a recovery.

**Cost.** Five bytes of a heartbeat's padding. Frontends of earlier releases send zeros, and so count as old.

**Test.** `WholeOutage.ALateRenewalKeepsItsLeaseThoughASequencerStartsLate…`, `WholeOutage.ASequencerThatStartsAfterTheSearch…` and `WholeOutage.StatusShows…`.

**Limit.** Frontends that were only paused or cut off are not young. A sequencer that starts and takes over within 1.8 s of their return does not wait for the search.
