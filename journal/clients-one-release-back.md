# Clients and frontends serve one release back

## The problem

Three modes existed only for releases that are no longer served: frontends had a second form of every reply for clients of 0.2.0,
registrations fell back to a form without the host, and the C++ and Go clients could work without keep-alives and streams. The client's
285 tests ran twice. The tests of the C++ API ran *only* against the old mode, because their stand-in service was at version 1 and sent no `Members`.

## What was deleted, and what version 3 still reaches

| | |
|---|---|
| deleted | the table of old clients, their replies and their exemption from shedding; the probes for keep-alives; pieces made from `Watch` and `List`; `Get` in place of `Inspect`; endless waits cut to the file's `max_wait`; counting votes against a configured number of replicas; the pacing of up to 32 polls over a rate |
| kept: plain renewals and polls | A principal can run out of room for groups beyond each client's first two. So only the leases or waits beyond the first 256 fall back, and the pacing for *a few* polls is unreachable. The lane of 32 polls stays. |
| kept: a refused write is resolved | A copy could otherwise run after a later finalize. The next cluster version needs this too. |
| kept: a preemptor that goes to the back | Its comment blamed version 2. Version 3 refuses it too, if its client has a reserved place or a lease there. |

## How a client meets a cluster below version 3

| option | cost | |
|---|---|---|
| Ask for the version before the first call. | No answer carries it, so this needs a further request for each connection, just when a fleet restarts. It would be a new probe that exists only for old servers. | not built |
| Fail where the cluster shows its age. | A certificate without `Members` names release 0.2.0, and is never believed. A request that the version lacks fails with the text about `upgrade finalize`. Requests that it has are answered by its own rules. | chosen |

## What the deletion uncovered

- **A storm of renewals, also in 0.4.0.** New leases join a group as soon as 48 wait. A keep-alive fills its joins in seat order, and a refused one leaves its
  leases unjoined, so the same 48 took every place again, once in each round trip, until the others fell due. 2,000 leases of 30 s made 806,208 renewals. The old mode had hidden
  this, since a version 1 refusal switched keep-alives off. A refusal now ends the early joining, in C++ and Go. `RefusedGroups.NewLeasesDoNotAskToJoinAgainAndAgain`.
- **`accept-loss` can begin a history at version 1,** if its source has executed nothing. The fall-back of registrations had hidden that, and without it 50 seeds of the sweep stood still. The lift now covers such a history.
- **Some fleet tests passed by their seeds.** The simulator's keepers got their plain renewals by posing as old clients. They now renew by hand on the same schedule, which redraws every run. Of seeds 1 to 16:

  | scenario | at cef15f63 | with renewals by hand |
  |---|---|---|
  | `slow-standby` breaks P8a, since a waiter comes back to a standby that is 200 or 280 ms slow | 10 | 11 |
  | `lost-sequencer` breaks it, by 10 ms | 2 | 1 |
  | `most-proxies-killed` is 10 s late | 8 | 7 |

  My first guess was that the new keepers had caused those misses. Each later change redraws the runs again. With the client's old modes deleted too, `frontend-half-cut-off` breaks P8a in 1 of 16 seeds, as at cef15f63,
  and `large-datagrams-lost` in 1 of 64, against none. Those two were not traced.
- **One expected failure no longer shows.** `Overload.AFleetSendsLittleMoreInAnOutageThoughItsFrontendsWereBusy` missed its bound in about one run of six, and now misses it in none of 100. The cause is not known.
  The old keepers were never shed and never told `Crowded`, but no run has isolated that.
