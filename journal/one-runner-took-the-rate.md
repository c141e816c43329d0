# One runner took its principal's rate

**How it showed.** A principal had `--rate 1000`, and its holder needed 470. A runner on another machine called every frontend with the same key.
All 450 beliefs lapsed, and up to 120 leases expired.

**Cause.** The frontends got equal parts of the rate, whoever called them and for what.

**Fix.** Urgent calls are shared out by themselves. That left a runner that marks its calls as urgent. So each frontend also says whether one host makes all of a principal's
urgent calls there, and the frontends that name the same host do not lower the others' share ([`rate_shares.h`](../src/nopaxos/sequencer/rate_shares.h)).
Holding urgent calls only to the whole rate was tried first: one runner then got the rate at every frontend.

That still starved an honest machine whose runners used two frontends, if the flood kept to the others: it got two equal parts. Such a host now gets one host's share.

**Tests.** `SharedRate.AnotherHosts…`, `Directory.OneHostAtManyFrontends…`, and `UrgentFlood.OfOneHostAtEveryProxyStays…` for the first try.

**Still open.** Each rule can let the rate pass once more: two hosts get nearly twice the rate, and four times is the bound (`UrgentFlood.OfTwoHosts…`, expected to fail).
The sequencer sees frontends, not hosts. The frontend that a holder shares with the runner needs the whole rate to give the holder half, which leaves nothing for any other.
An exact division needs each host's demand in the heartbeats. The fix stays, since lost leases are worse than a loose rate.

**Cost.** A heartbeat reports 56 principals, down from 64, and its reply has allowances for 96, down from 128.
A runner with many addresses [can still take the rate](holders-against-waiters.md).
