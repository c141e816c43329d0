# Missing renewals raised no doubt

**Found by:** an independent test of 9f0c80d8 (record-3, record-4 and record-5).

**How it showed.** No lease had a rival in any of these runs, so none should have ended (P7c, X28).

| Find | Fault | Leases lost | Control, which lost none |
|---|---|---|---|
| record-3 | holders cut off for 8 s, with an idle `tidelock etcd` or `tidelock audit` beside the servers | 40 of 40 | only the monitor beside them |
| record-4 | both gateways down for 8 s | 40 of 40 HTTP holders | all replicas down |
| record-4 | 20 connections with TTLs of 30 s cut off | all | 150 connections |
| record-5 | the clients' link down for 800 ms and up for 100, in turn | 13 to 21 of 40 | the link stays down |
| record-5 | the same, at 40 and 8 ms | 4 to 24 of 40 | the same |
| record-5 | both sequencers' link, at 12 and 2 ms | 27 to 34 of 150 | the same |

The last row was [already known](a-flapping-link.md#still-open-outages-that-are-too-short-to-notice).

**Cause,** from reading the code. The servers infer missing renewals from other signs, and each sign has a gap.

- Any client's call sets `Frontend::last_client_at_`, and the polls of `etcd` and `audit` are such calls.
- `Doubt::misses_crowd` needs ten connections that renew within 2 s. Two gateways are too few, and holders of long TTLs renew too seldom.
- `Doubt` ignores a silence of under 1 s, and a stall of under 95 ms.

## Still open

Doubt should follow from the renewals that are due and missing, whatever other calls arrive. No fix has been tried. `UnheardHolders.KeepTheirLeasesThoughOneReader…`, `…TheirTtls…` and `…TheirLink…` are expected to fail. No test shows the case of the gateways yet.
