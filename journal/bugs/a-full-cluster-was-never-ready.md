# `wait-healthy` never returned at `max_leases`

**Found by** two independent tests, which saw it hang.

**How it showed.** With as many leases as the limit allows, the command waited for its ten minutes. That stalls a rolling restart.

**Cause.** One test stood both for "any server can be stopped" and for "nothing is wrong". No restart makes a full table better or worse.

**Fix.** `all_ready`, which the command waits for, ignores the limit. `healthy`, which `status` and the monitor report, still counts it.

**Cost.** None.

**Test.** `FullCluster.CanBeRestartedOneServerAtATime`.
