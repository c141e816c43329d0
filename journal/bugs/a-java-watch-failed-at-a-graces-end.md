# A Java watch failed when a rotated key's grace ended

**Found by:** an independent check of a record of clients' calls. 76280ffb caused it.

**How it showed.** `next()` threw `unauthenticated`, though the key file had the new key (D50).

**Cause.** `Call` compared the file with the key at the start of the attempt, but an earlier attempt had opened the stream.

**Fix.** A refusal carries the key of its own request. That costs nothing.

**Test.** `KeepingTest.aWatchOutlivesTheKeyThatOpenedIt`. Its first version passed without the fix, since no thread was reading when the grace ended.
