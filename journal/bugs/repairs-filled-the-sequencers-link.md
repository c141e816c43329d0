# Repairs filled the sequencer's link

**Found by:** runs on separate machines, the simulator's `burst-3`, and an independent test (K68, K69).

**How it showed.** Beyond about 500,000 operations a second the sequencer's link dropped tens of thousands of datagrams a second. Less completed than at a lower load, a healthy sequencer was replaced, and dead holders' leases passed on seconds late.

**Cause.** Nothing kept the stamps within the link: the window of unanswered slots holds 40 ms, and the link's queue 14. Each dropped stamp was then asked for, and sent, about ten times before the first repair arrived.

**Fix.** The sequencer repeats no repair that may be on its way, and has a congestion window. [The design](../filling-the-link.md) has the options and their numbers.

**Tests.** `AtThePeak.EveryBoundHolds` no longer excuses `burst-3`, which was late at all of eight seeds. `CongestedLink.*`, `Repairs.*` and `CommittedSlots.ADistantLeader…` test the parts.

## Still open

The window bounds only the stamps. `FullSequencerNetworks.DelayNoHandover` fills a link of 3,000 datagrams a second with reads and heartbeats, and `Overload.SequencersWhoseNetworksAreFull…` with clients' own datagrams.
Both queue for seconds on the way in. Neither the window nor a linger of up to 10 ms mended them. Nor did they mend `SmallNetwork.AFleetGetsOut…`, where the full link is a frontend's.
