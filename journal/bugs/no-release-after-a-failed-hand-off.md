# A lease that could not be passed on was not released

**Found by:** an independent test of the clients.

**How it showed.** After a hand-off failed as revoked, Python's `with` did not release, so the preemptor waited for a whole TTL (O9). C++'s destructor and Java's `close` did the same.
Java's `release()` after a failed `transfer()` did nothing, where 0.3.0 released.

**Cause.** The lease counted as a successor's from the start of the call, whatever its result.

**Fix.** Nobody can adopt a revoked lease, so the end of its scope releases it. After other failures a successor can still adopt, so only the program releases.
Java now allows that after a failed transfer or a refused hand-off, as C++ does. That costs nothing.

**What failed.** The same change did nothing for an asyncio block, and was undone. Such a block hears of the revocation, and after a doubt it keeps its name on purpose.

**Tests.** `ALeaseIsReleasedIfItWasRevokedBeforeItsHandOff`; `test_a_block_releases_a_lease_that_was_revoked…`; `KeepingTest.aLeaseWhose…`.
