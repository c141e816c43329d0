# A Kubernetes candidate refused a free name

**Found by:** an independent tester of the clients.

**How it showed.** A candidate lost its term, stepped down, and campaigned again with the same `Lock`. When the next leader resigned, nobody led for 19 s instead of 4 s.

**Cause.** After a term ends, the lock fails for a `LeaseDuration`, so that the elector cannot take a new lease for a renewal. That rest began at the next `Update`, however long ago the elector had stepped down.

**Fix.** `Guard` is given the elector's context, which ends when it steps down. From then on there is no rest. Without `Guard` the lock cannot tell, and rests as before.

**Test.** `TestACandidateThatHasSteppedDownTakesAFreeNameAtOnce`.

**Cost.** None.
