# A spare could not ask a proxy that its file lacked

**Found by** an independent test of the operator's tools.

**How it showed.** After an upgrade from 0.2.0 and an `add-proxy` by the runbook, a spare never replaced a dead replica while any client from before `upgrade finalize` was connected.

**Cause.** [Every frontend must say that it has no old client](an-old-holder-that-nobody-remembered.md). The log has no proxy's address, so a file that lacked one could never ask it.
For the same reason, `--no-old-clients` with such a file overrode a client that the proxy could see.

**Fix.** A change of members asks the sequencers where they hear each proxy that the file lacks, and surveys it there. To ignore such a proxy would have cut off its old clients.

**Cost.** `ReadMembers` and its answer gain an optional field, which 0.3.0 ignores. Each change takes one more survey. A frontend of 0.3.0 still proves nothing, so in such a cluster a spare waits until the frontends are upgraded.

**Test.** In `tests/faults`: `outdated_files.py old-client-of-a-proxy`. The spare's own case takes over five minutes.
