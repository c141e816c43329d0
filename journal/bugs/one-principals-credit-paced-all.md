# One principal's overload paced every other principal

**Found by** an independent test (review-i1), in the [clients' credit](../credit-for-clients.md), before any release had it. It broke D52: no principal can starve another.

**How it showed.** One principal overloaded a frontend from 200 hosts. Another made 20 acquires a second, and up to 86% of them were not executed. Its hand-overs took a second. Clients of 0.5.0 beside it, which take no credit, failed none.

**Cause.** The backlog takes turns by principal first, so the quiet principal never waited there. But the credit came from a round of all hosts, and every reply carried the same one.
The design had looked at one host's flood, and at no principal with many hosts.

**Fix.** A reply's credit comes from the round as its principal sees it: each waiting principal counts as having no more hosts and connections than this one. So with one principal nothing changes, and no credit is tighter than it was.

**That was half of it.** We left the pace for a queue in the socket common to all, since all wait in that queue. A second test (review-j1) filled the socket, and the quiet principal failed 19 to 65 of 200 acquires: each datagram that was shed cost it a pace.
Pacing a principal that sends little drains nothing. So that part of the pace now spares one that sends under a quarter of an equal share of the datagrams.

In the first test's script the quiet principal now fails none of 200 acquires, at a p50 of 5 ms, beside 4 ms for a client of 0.5.0.
In the second's, on a busy machine, new and old quiet clients now fare alike: they failed 0 and 0 of 200 in one run, and 15 and 12 in another. A third run failed 69 between them. A full socket sheds every principal's datagrams, and 0.5.0's servers failed 38 in one of four runs.

**Tests:** `Pacing.OnePrincipalsBacklogLimitsNoOtherPrincipalsCalls`, `Pacing.AQueueInTheSocketPacesOnlyThePrincipalsThatMakeIt`.
