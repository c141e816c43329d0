# A zone that had every proxy "could be lost"

**Found by** an independent test (user-7).

**How it showed.** With all three proxies in one zone, `status` said that any one zone could be lost. After that zone was lost, a client whose file listed only the proxies got no answer (Z4).

**Cause.** `judge_zone` counted voters and sequencers. Running clients fall back on the sequencers, which hid the case, but a client that starts knows only the addresses in its file.

**Fix.** If the cluster has proxies, a zone could be lost only while a proxy outside it is in service. `init` warns of such a layout by the same rule.

**Cost.** A cluster with zones and a single proxy now has a finding.

**Test.** `Zones.OneThatHasEveryWorkingProxyCouldNotBeLost`.
