# A granted gang was unknown after an outage

**Found by:** an independent record of clients' calls under faults.

**How it showed.** An outage began just after a gang was granted. Its call ended as `unknown` with most of its wait left, though a wait goes on through outages.

**Cause.** Only the writes were retried. The reads of the members' tokens were not.

**Fix.** In C++ and Go, a failed listing takes the same path as a failed step.

**Test.** `GangCalls.OneThatMayWaitOutlastsItsTimeoutsAfterAnyRequest`.

**Cost.** None.
