# Silent connections ended Java's leases, and hung its calls

**Who found it.** An independent test of the gateway, and one of situations that users of other lock services have met.

| how it showed | cause |
|---|---|
| With one of two gateways paused, up to 32 of 100 leases lapsed. | A lease had room for three renewals, and each waited a whole TTL. |
| A firewall forgot 20 pooled connections, and a rival got the lease. | Each attempt took the next dead connection. |
| An answer stopped half way, and its call never returned. | In Java 17 a request's timeout ends with the headers. |

**Fix.** Whoever begins an exchange closes it by one deadline; a watch has one for each event. A due renewal is sent whatever is open. It is repeated after an eighth of the TTL, or after a thirty-second
once a later renewal of that client has succeeded, since the fault then lies on its own way. One open renewal waits a whole TTL, so a slow service still renews. The others wait a quarter.

After a silence the client closes its idle connections. Java 17 has no call for that, so it begins and cancels one request for each connection that may be idle.

**Not built.** A new `HttpClient` after each silence needs a new thread, and Java 17 ends the old one only after a collection. One repeat in each eighth of a TTL gives about six tries, so one lease in 64 would meet the paused gateway every time.
Repeating faster always would multiply a fleet's load in an overload.

**Cost.** In an outage each lease opens a connection in each eighth of its TTL. A long wait is cut every 15 s, which counts as a silence, so the next calls reconnect.

**Tests.** `SilenceTest`.
