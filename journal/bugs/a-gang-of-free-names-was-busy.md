# A gang of free names was called busy

**Found by:** independent tests of the client libraries, of the lease machine, and of a record of clients' calls.

**How it showed.** A gang whose names nobody else wanted failed as `busy` (B9): after its caller had paused for 3 s, just after a cancelled call for the same names, and in Go when its context ended during a step.

**Cause.** The clients made up a `Busy` whenever their gang had ended, though the service says the same after silence and after a `Cancel`. An abandoned call sent that `Cancel` late, into its own retry.

**Fix.** A call says busy only if the service does, or if its last `Confirm` found the gang waiting. An ended gang is begun again. In one client, only the last call that wants a gang cancels it,
and a new call waits for a `Cancel` that is out. C++ has one exit, `GangCall::give_up`, and one pause, which ends when the caller has left, or when its wait and both timeouts are over.
That also ends two loops with no bound: the polls of a joining gang, and the listing of one that keeps changing.

A retry's wait was ignored too, since the service kept the first attempt's. Clients now ask for the longest wait, and end it by themselves. One that takes over an impatient attempt's refusal begins again.

**Rejected.** A reason in `GangState`. Clients of 0.3.0 could not decode it, and it would not have helped before `upgrade finalize`.

**Tests.** `GangCalls.*`; the situations `free-gang` in `tests/clients/steps`; `TestAGangOfUnusedNamesIsNeverBusy`; `test_a_gang_is_granted_just_after_a_cancelled_call`.

**Cost.** If the service needs longer than both timeouts to join a gang's lines after its wait, the call ends as `not_executed`.
