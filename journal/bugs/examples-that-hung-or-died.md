# Three examples hung or died

**Found by:** an independent test of the clients.

**How it showed.** `gang.cc` hung with all machines free. The restart example of scheduling.md died of `RevokedError`. `scheduler.py` died if anybody held `job/42` with an empty value.

**Cause.** A gang that leaves a line makes no change, so the watch never woke. The other two expected too little of their inputs.

**Fix.** `gang.cc` asks again every second. The restart example acquires after a revocation. The scheduler ignores values that are not a runner's.

**Tests.** `Examples.TheSchedulerGetsAMachine…`, `test_the_example_scheduler_ignores…`. The document's example has none.

**Cost.** None.
