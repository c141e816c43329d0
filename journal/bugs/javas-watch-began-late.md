# Java's watch of records after revision 0 missed changes

**Found by:** an independent test (clients-7).

**How it showed.** An absent key has revision 0. A watch after that missed a put that came once `watch` had returned.

**Cause.** Zero means the newest revision, and Java sent nothing until the first `next()`.

**Fix.** Such a watch learns its position before it returns, as in the other libraries. The same reading showed that Java's `list` did not begin again after `history_gone`. An independent test then saw a fifth of its lists fail beside a writer that compacts (edge-t2). It now begins again.

**Cost.** `watch(prefix, after)` now declares the exceptions of `watch(prefix)`.

**Tests.** `RecordsTest.aWatchAfterZeroBeginsBeforeItReturns`, `RecordsTest.aListBeginsAgainIfItsHistoryGoes`.
