# A change of replicas cut off a quiet holder of 0.2.0

**Found by** an independent test of the operator's tools.

**How it showed.** The sequencers were restarted by the book, and `add-replica` ran before an old holder's next renewal. It exited 0, the holder was rejected, and its lease passed to a rival.

**Cause.** Only each frontend's memory knew of old clients, and the command took a young or silent frontend's zero for proof.

**Fix.** The client table outlives every restart, so it is the evidence. A frontend marks an old client's registration in its nonce. The table counts the marked clients, and those without a host, which registered at version 1.
While there is any, the frontends' zero counts only if each has run for 5 minutes, and all that were heard in that time answer.

Three other designs were thought through, and not built. Making every young frontend prove nothing would delay each new cluster's first change, and a spare after any crash.
Handing the count from frontend to frontend misses a power cut, and the upgrade itself. Serving old clients on would mean inventing votes for them.

A dead old client and a quiet one look the same for 5 minutes, and need opposite answers. So an operator who has stopped them all can say `--no-old-clients`. That never overrides a client that a frontend sees.

**Cost.** The first change of replicas can wait up to 5 minutes after an upgrade. Reports gain two flags; a first form that named the frontends of the last 5 minutes did not fit a datagram. No result of a logged request changes.

**Still open.** An old client that registered at version 2 through a frontend of 0.3.0 has no mark, and its row is the same as a new client's (`beside_release_0_2.py unmarked-holder`).
And a frontend of 0.3.0 never reports that it has run for 5 minutes. So beside one the wait does not end while the table has such a client, and a spare, which has no operator's word, does not act (`HiddenOldClients.AFrontendOfRelease03…`).
A young frontend of 0.3.0 sends the same report as one that has run for long, and needs the opposite answer.

**Test.** In `tests/faults`: `beside_release_0_2.py early-holder` and `late-holder`.
