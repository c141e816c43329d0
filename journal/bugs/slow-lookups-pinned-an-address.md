# Slow lookups pinned Java to an old address

**Found by:** an independent test of the fix for lookups that hang.

**How it showed.** With no cache of names and a resolver of 80 ms, a Java client never followed its gateway to a new address, and lost its lease (N45).

**Cause.** After 50 ms a request goes to the last address. The lookup's late answer was thrown away, so that address never changed.

**Fix.** A late answer is tried and remembered like any other. That alone was not enough: the request that tries a new address was itself sent to the last one after 50 ms. It now needs no lookup.

**Test.** `KeepingTest.callsGoOnWhileLookupsFailOrHang`, whose gateway now moves.

**Cost.** None.
