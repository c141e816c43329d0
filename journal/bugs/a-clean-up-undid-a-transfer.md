# An automatic release undid a transfer or a hand-off

**Found by:** an independent test of the clients.

**How it showed.** One thread's `transfer` ended as `unknown`. Another left the lease's Python block, or ran Go's deferred `Release`. The retry was told `gone`, and a rival had the name. Go did the same after a `HandOff` that was not executed.

**Cause.** The clean-up was held back only while the call ran. C++'s destructor had the same mistake. An asyncio block had the opposite one: it kept a lease whose hand-off was refused as `revoked`.

**Fix.** Once a transfer or a hand-off has begun, a clean-up releases the lease only if that call failed as `revoked`. Java's `close` had this rule already. Go has no other clean-up than `Release`, so there the rule applies to that call.

**Tests.** `TestADeferredReleaseLeaves…`, `test_giving_up.py`, `Api.DestroyingALeaseLeavesItsUnknownTransfer…`.

**Cost.** If the program neither retries nor releases explicitly, the name is idle for a TTL.

## A hand-off that was unknown, and then revoked

**Found by:** a reading of the Go client, in an independent test of the clients.

**How it showed.** A hand-off ended as `unknown`, and its retry as `revoked`. Go's `Release` then did nothing, nor did C++'s destructor or Java's `close`, and the name stayed taken until the lease expired.

**Cause.** The first hand-off still counted as one that might take effect.

**Fix.** `revoked` clears that count. An adoption would have made the handle `gone`, and nobody can adopt a revoked lease, so there is no successor to protect. Python goes by C++.

**Tests.** `TestADeferredReleaseFreesALeaseWhoseHandOff…`, `FinalizedApi.ALeaseIsReleasedIfItsHandOffWasUnknown…`, `KeepingTest.aLeaseWhoseHandOffWasUnknown…`.

**Cost.** None.
