# Lost answers ended every lease

**Found by:** an independent test of 9f0c80d8 (record-1).

**How it showed.** For 8 s the frontends received every request, and their answers were dropped. All 40 leases expired, though none had a rival (P7c). With the requests dropped as well, none expired.

**Cause,** from reading the code. A client repeats the same keep-alive until it has an answer. `Frontend::answer_again` answers the copies, so they renew nothing. They still count as calls, so the sequencer sees no silence and raises no doubt.

## Still open

A holder that is heard must be renewed. Keep-alives of places already replace an unanswered request with a new one. No fix has been tried. `UnheardHolders.KeepTheirLeasesThoughOnlyTheAnswers…` is expected to fail.
