# Limits that principals share

**The problem.** Independent tests kept finding one more limit that a single principal could use up: the monitor's threads, its searches, a gateway's places for large bodies, the ring of actions. Each had been mended by itself.

**The rule.** Whoever has the most is refused first, and the last part of a limit goes only to those who have little of it. The operator and health checks need nothing that a principal can use up.
Traffic whose key is unproven counts as one principal, or takes nothing.

The list comes from a search of the code for rates and budgets, and from the settings of flow control and of the lease machine. Only the rows with a link were tested for it.

| where | limit | how it is divided | keeps the rule? |
|---|---|---|---|
| monitor | searches a second | a rate for each principal | [yes](bugs/searches-took-the-monitor.md) |
| monitor | threads for searches, and for reports | the fewest first, a quarter at most, and a quarter for the operator; checks need none | [yes](bugs/searches-took-the-monitor.md) |
| monitor, gateway | requests in progress | `http::Budget`; a sixteenth for the operator or for upkeep | [yes, by eviction](bugs/five-principals-filled-a-gateway.md) |
| gateway | 32 large bodies a thread | `http::Budget`, for welcomed keys | [yes, by eviction](bugs/five-principals-filled-a-gateway.md) |
| gateway | new keys a second | `SharedRateLimit`, by host | [not within a host](bugs/five-principals-filled-a-gateway.md) |
| gateway | clients, and their calls | a pool for each key | yes |
| any HTTP port | connections with no whole request; TLS handshakes | by host | [not within a host](bugs/monitor-visitors.md) |
| frontend | welcomes | half in equal shares; a rate for each principal | yes, [also among hosts](bugs/a-flood-of-hellos-from-one-host.md) |
| frontend | appointments | 61 calendars, by key | keys can share a calendar, but keep their shares |
| frontend | rejections; refusals of watchers | not divided | the excess gets no error, and waits |
| frontend | backlog and windows | turns by principal, host and connection | yes |
| frontend | calls of dead keys | one rate for all | yes |
| frontend | fetches for streams | a rate for each principal | yes |
| frontend | connections, answers, flows | not divided | a miss refuses nobody |
| sequencer | the queue for stamps | larger than all windows together | yes |
| lease machine | leases, waiters, clients, results | quotas; reserves of clients for the operator and for holders, and of results for each client | only if the quotas add up to less than the limits |
| lease machine | actions | the cluster key's have a ring of their own, from version 3 | for the operator |
| lease machine | history of changes | not divided | no: a busy principal shortens it, and a watcher is told of the gap |

**Why it is not one class.** A place, a turn and a token are given back in different ways, and a change to the lease machine's limits changes logged results. `http::Budget` is the rule for places, `http::Workers` for threads, and `seal::Gate` for welcomes.
