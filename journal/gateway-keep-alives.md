# Keep-alives and cancellations over HTTP

## The problem

A holder behind a gateway sent one HTTP request and one `Renew` for each lease. Five known issues came from that: such renewals share their client's write numbers, results and rate with its other calls. Java also needed a connection for each renewal that was out.

## Where to batch

| option | verdict |
|---|---|
| The gateway turns each `renew` into a seat. | No. `renew` answers with the TTL, which a keep-alive does not return. And the HTTP requests would be as many as before. |
| The gateway renews for as long as a stream stays open. | No. It cannot tell that a connected holder is paused, so a dead holder's lease might never pass on. |
| `POST keep-alive`, with a join for every lease each time. | It needs no state. But a group takes 48 joins in a round trip, lowest seats first, so under steady arrivals the high seats would starve. |
| **`POST keep-alive`, and a lease keeps its seat for 30 s.** | Taken. It is the libraries' own `Group`, and a seat is due only while a request waits for it. |

The seats are a cache. Any gateway can take any request, and then pays for the joins.

Three rules keep the promises:

- **Only a keep-alive that was first sent after the request arrived counts.** One that was already out may have run before the caller read its clock.
- **A token has one seat, for the last secret that was shown, and none while it is being adopted.** The cluster checks the secret only at a join.
  At first each pair of token and secret had a seat. But the cluster tells an adopter from the earlier holder by their clients, and a gateway's callers share one. So a spent handle was still told `kept`, which a reader found.
  After an adoption whose outcome is unknown, that thread answers `false` for the token, and its holder renews it singly.
- **A seat that is not due never moves.** A move to an earlier group makes it fresh, and 48 fresh seats join early, which would have renewed leases that nobody had asked for. That was found by reading, before it ran.

The gateway does not ask why a lease was not kept, since one slow `Renew` would hold back the answer for the other 255. It tries a second keep-alive, for a seat or an identity that the cluster has forgotten, and then leaves the question to the caller.

Java keeps its rules for each lease: when it is due, when to send again, and which connection to give up. Only the request is shared. A lease that would soon be due rides along, so a group falls due together.

One JVM held 20,000 leases of 10 s through one gateway. These are 20 s of three alternating runs each, on 32 cores with a load of 60 to 100, so only the counts are exact. Both clients used the new gateway.

| | one `renew` each | `keep-alive` |
|---|---|---|
| TCP segments with requests, a second | 5,600 and 3,600 | 72, 72 and 73 |
| bytes to the frontends, a second | 490,000 and 300,000 | 44,000 to 51,000 |
| the JVM's share of a core | 121 and 104% | 15 to 23% |
| the gateway's | 46 and 28% | 4 to 6% |
| leases in doubt by the end, after the gateway was killed and restarted | 0, 9,174 and 20,000 | none |

The old client did not keep up on so busy a machine. The first four rows leave out its run that lost every lease.

**Cost.** Each thread of each gateway that sees a lease seats it, so a holder whose requests wander takes several of its principal's groups. Without room for them its leases are not kept, and it renews each alone, as before.

## Giving up

An interrupted wait closed its connection. If the grant was already on its way, nobody held it, and the name stayed taken for one TTL.

| option | verdict |
|---|---|
| Release the grant when its answer cannot be delivered. | No. A retry through another gateway would be told that it holds a name that is free. |
| Send the request again, and release what it gets. | No. It would join the queue, or revoke a holder, if the first had never arrived. |
| A header that marks the request as a cancellation. | No. A gateway of 0.4.0 would ignore it, and acquire. |
| **A path of its own, which sends a release of nothing under the same key.** | Taken. The cluster records one result for a key, whichever write comes first. So this either bars the request, or brings back what it won. No rule of the cluster changed. |

Java sends it once, whenever an acquire or a preemption ends without an answer. That replaced the special case which kept an interrupted acquire's connection open.
