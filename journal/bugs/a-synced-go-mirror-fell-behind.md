# A Go mirror that was synced fell ever further behind

**Found by:** an independent test (edge-t6).

**How it showed.** On a prefix with 40,000 changes a second, each `Sync` took several times as long as the last, up to 20 s.

**Cause.** While a `Sync` waited, the mirror made ordinary reads in place of pulls, since a quiet prefix gives news only now and then. A read gives one piece for each round trip, which was slower than the changes came.

**Fix.** It reads only when the last piece said that there was no more, and otherwise pulls. The end of a load does the same. C++ already went on pulling.

**Cost.** None.

**Test.** `TestASyncPullsABacklogInFewRequests`.
