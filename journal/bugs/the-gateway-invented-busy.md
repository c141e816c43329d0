# The gateway told a gang that free names were busy

**Found by:** an independent test of the gateway, and one of what users of other lock services have met.

**How it showed.** After a SIGTERM, or when the caller closed its sending side, a gang of free names got 409 `busy`. So did a gang with ten minutes left to wait (G9, B13). A half-closed `acquire` of a free name with a wait got no answer.

**Cause.** `hung_up` was true in both cases. The gateway then cancelled the gang, and reported its own cancellation as the end of the wait.

**Fix.** Only a request that is waiting for others is given up, and then its connection closes with no answer. Any other is finished and answered.

**Tried and dropped.** A drain makes a `preempt` with no idempotency key give back its place, though it has revoked the holder. Leaving the reservation in place made the caller's own retry `busy` for a free name. So the place is still given back, and the closed connection says that the outcome is unknown.

**Test.** `Departures` in `departures_test.py`.

**Cost.** A gang of free names is granted even if its caller has left. It ends with its lease.
