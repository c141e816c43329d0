# A waiter's turn passes while it searches for a frontend

**Found by:** an independent tester of the promises, at 7e52f1d, in all three libraries. [Later work](an-outage-that-ended-too-early.md) mended the turn after an outage.

**How it showed.** Clients could reach only three proxies. The network was out for 3 to 4 s, one proxy stayed dead, and dead holders' leases ended just afterwards.
Of 168 live first waiters, 28 were passed over for the second (D6, P8a). With every address working, none of 96 was.
With no outage, when one proxy failed 20 ms before the deadlines, 11 of 288 waiters held 110 to 176 ms late. No answer was wrong, and each waiter kept its place.

**Cause.** A turn lasts 500 ms of lease time, which runs as soon as the service is back. After an outage a client tries one frontend each 200 ms, so two or three dead addresses in a row outlast the turn.
And the notice of a turn goes only to the frontend of the waiter's last call. If that has just died, the waiter finds out at its next poll.

**Why it is not fixed.** None of these was built:

- A longer turn after an outage changes the state machine, and each dead waiter would delay its line by as much.
- Slow lease time for a lap after each outage would make every handover up to 1.8 s late.
- A waiter that tries all frontends within a turn sends up to four times as many datagrams throughout an outage, and into the recovery, where they compete with due renewals.
  That risks leases to save a turn. It would not mend the lost notice either, which needs more polls.

**Tests.** `ProxyOutage.AFirstWaiterThatStillSearches…` and `ProxyOutage.AWaiterWhoseProxyDies…` are expected to fail. In the first one's control the leases end 1.5 s after the outage, and no turn is lost.
