# Holders against waiters: what is left

**Found by:** the review of deb9149, and later readers of its fixes.

These break P7 or P8, and are [known issues](../docs/known-issues.md). None gives two believers. In doubt a lease should last longer, unless one runner could then stall everyone's handovers.

| the case | its test, expected to fail | why it is open |
|---|---|---|
| All proxies are down for over 30 s, while some other client is served. | `TotalProxyOutage.ExpiresNoLeaseThoughAnotherClient…` | The servers see the same if the proxies were removed and their clients are dead. No fix keeps both promises. |
| Most proxies are dead, and a handover waits for up to 30 s. | `DeadProxies.DelayNoHandover` | The other side of the same. |
| Most proxies are dead and hardly anyone calls, so the 30 s do not run. | `DeadProxiesAndFewClients.ARareCaller…` | The price of [the fix](bugs/the-wait-for-proxies.md) for a total outage, which looks the same until somebody calls. |
| All clients are cut off from healthy frontends. | `AllFrontendsCutOffFromClients.*` | The servers see the same if those holders are dead. Stopping lease time whenever nobody calls would keep a dead holder's lease for ever in a quiet cluster. |
| A runner has the holders' key and address, and hundreds of connections. | `SmallWindows.AnUrgentFloodFromTheHoldersOwn…` | It can behave exactly like hundreds of honest holders. If that slowed lease time, one runner could stall every handover. |
| A runner has the holders' rate-limited key, and many addresses. | `SharedRate.UrgentCallsFromManyAddresses…` | It looks like a fleet that has outgrown its rate. [One address](bugs/one-runner-took-the-rate.md) takes at most half, and two take two thirds (`SharedRateOfOneHolder.*`). |
| Disks are slow, and one address has very many leases at one frontend. | `SmallWindows.SlowDisksExpireNoLeaseOfSixty…` | [The cap is higher](bugs/a-busy-address-and-slow-disks.md), but without one a single host could fill the log. Slowing lease time while saves are slow and a host is at its cap was tried. It kept these leases, but one runner then stalled every handover behind disks of 55 ms (`UrgentFlood.OfOneHostDoesNotSlow…`). |
| A runner with hundreds of addresses floods a slow group with urgent calls. | `SmallWindows.AnUrgentFloodFromHundreds…` | It looks like a fleet whose renewals are late, and for those lease time must be slow. |
| A flood, even with no key, makes a frontend's socket drop over a fifth. | `FloodedSocket.DelaysNoHandoverThoughAThird…` | The frontend cannot see whose datagrams the kernel drops. [A lighter flood](bugs/slow-but-served.md) is mended. |
| The sequencers' link to the replicas flaps. | `BlinkingLink.DelaysAHandoverOnlyByItsOutages` | The price of [keeping running holders' leases](bugs/a-flapping-link.md#handovers-are-later-than-p8-allows) through it. |
| Every sync takes 150 ms. | `SlowDisks.DelayAHandoverOnlyByAFewCalls…` | [The delay is down to about 2 s](bugs/slow-but-served.md). The rest is the 95 ms that the clock runs after a save, which P5 needs. |

The audit's three faults that run only by name are the fourth, fifth and ninth of these, on real processes.

## Why no rule mends the first three

Take two runs in which all proxies stop at once. In one, a holder dies with them. In the other it lives, and can reach only the proxies. No server receives anything from it in either run, so
a client that asks for its lease at a sequencer gets the same answer in both, at any time. P8 and D44 need a grant in the first, and P7 a refusal in the second.
Any rule only chooses the moment at which the answer changes. Counting the 30 s while nobody calls would mend the third case, but one stray call after 30 s would then end every lease of a fleet.

That holds for a holder whose path the servers do not know. `DeadProxies.DelayNoHandover` has an easier one, which took its lease through a sequencer after the proxies had died.
If each client proved that it reaches a sequencer, its leases could follow a second clock that does not wait for proxies, and the others could wait for longer than 30 s.
That would narrow all three cases, but not end them for clients that reach only proxies. It changes the protocol, the snapshots and the expiry index, and was not tried.

## Why no order of service mends the floods under a holder's key

A frontend knows a call's key, address, connection and urgency. A runner that has the holder's key can open many connections, or use many addresses, that each call exactly as the holder does.
Whatever the order, the holder then gets no more than each of those. Serving the lightest callers first would only make the runner spread its calls more thinly, and would starve a holder of many leases.

**Judging urgent calls by their answers was built, and taken out again.** A frontend sees each answer, so it needs no change of protocol. A connection counted as a holder once it got a grant, a renewal or a place in line.
After 64 units of urgent calls by a host's other connections, their urgent calls became ordinary, queued ones too, until the host had sent none for a second.

- All three stories passed: `SharedRateOfOneHolder.*`, `SharedRate.UrgentCallsFromManyAddresses…` and `SmallWindows.AnUrgentFloodFromTheHoldersOwn…`.
- Two that pass today failed. With disks of 55 ms, one runner delayed a handover by over a second (`UrgentFlood.OfOneHostDoesNotSlow…`), and several hosts got 1,309 of a rate of 1,000 (`UrgentFlood.OfSeveralHosts…`).
- It stops only a runner that holds nothing, as those stories' flooders do. One lease for each connection would restore the flood, unless the frontend also remembered when each lease is due.
- Even that would not protect a holder from its own key. Eight ordinary clients, each with 40 leases of 1 s, made the holder of `SharedRate` lose leases, with or without the change.
  All their renewals are due, so the principal is over its rate, and [P7 promises nothing](../docs/guarantees.md#what-promises-7-and-8-assume).
