# One runner took its principal's rate

**How it showed.** A principal had `--rate 1000`, and its holder needed 470. A runner on another machine called every frontend with the same key.
All 450 beliefs lapsed, and up to 120 leases expired.

**Cause.** The frontends got equal parts of the rate, whoever called them and for what.

**Fix.** Urgent calls are shared out by themselves. That left a runner that marks its calls as urgent. So each frontend also says whether one host makes all of a principal's
urgent calls there, and the frontends that name the same host do not lower the others' share ([`rate_shares.h`](../src/nopaxos/sequencer/rate_shares.h)).
Holding urgent calls only to the whole rate was tried first: one runner then got the rate at every frontend.

**Tests.** `SharedRate.AnotherHosts…`, and `UrgentFlood.OfOneHostAtEveryProxyStays…` for the first try.

**Cost.** Each of the two rules can let the rate pass once more. A heartbeat reports 56 principals, down from 64, and its reply has allowances for 96, down from 128.
A runner with many addresses [can still take the rate](holders-against-waiters.md).
