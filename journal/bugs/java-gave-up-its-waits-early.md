# Java gave up a wait or an adoption in an outage

**Who found it.** An independent test of the clients.

| how it showed | cause |
|---|---|
| After its gateway was down for 40 s, a wait of ten minutes ended as `busy`, for a free name. | Its place had ended in the silence, and its idempotency key made that final. |
| An outage of 14 s met a pending adoption, and a rival got the name. | The ticket's request was retried for only 10 s, and nobody else had the ticket. |

**Fix.** Every step of a `Call` may last until the call's wait is over, the first renewal of a late grant included. An acquire that is told `busy` before then joins again under a new key, as the other libraries do.
Once an adoption has a ticket, its wait has no end.

**Cost.** Only an answer or an interrupt ends such an adoption. Clearing a line no longer ends Java's waits. A preemptor that loses its place still fails, as unknown, since to ask again could revoke a second holder.

**Tests.** `ClientTest.aWaitWhosePlaceEndsJoinsTheLineAgain` and `anAdopterKeepsItsTicketThroughAnOutage`.
