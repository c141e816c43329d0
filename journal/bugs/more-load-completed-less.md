# More load completed less

**Found by:** an independent measurement of release 0.5.0, with twenty clients on each socket (`region-sockets`). Earlier workloads put thousands on one, which hid it.

**How it showed.** One machine completed 181,000 to 280,000 operations a second, which is under half of what it completes at 0.6 of that load. Validity lapsed, expiries were late, and sequencers were replaced as silent.

**Cause.** Nothing limited the calls of many small connections together. Over two million waited at the frontends, where each drew 4.3 copies and 4.9 deferrals. Those that timed out cost a `Resolve` too.

**Fix.** An overloaded frontend gives each connection [a credit](../credit-for-clients.md): a pace, and a number of open calls.

**Tests.** `CrowdOfSockets.*`, `Pacing.*`, `Credit.*`, the scenarios of rule 15 in both languages, and `TestABatchKeepsWithinTheFrontendsCredit…`.
