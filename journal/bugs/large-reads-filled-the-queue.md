# A few hundred large reads failed at once, with a false message

**Found by:** an independent test (clients-4).

**How it showed.** Of 600 gets of 64 KiB on an idle cluster, up to half failed at once with "no answer in time", and so did acquires beside them.

**Cause.** Each of a page's slices counted as a call against the queue's limit, in C++ and in Go, and a refusal had no message of its own. The gateway's limit on a key's waiting requests counted slices and parts too.

**Fix.** A call is admitted by its first request. Its later slices count for nothing and are never refused, and at most 80 of them are out. A full queue says that it is full.

**Cost.** A page of over 80 KiB, which only a very large commit makes for a watch, takes a round trip for each 80 KiB.

**Tests.** `ApiRecords.TheSlicesOfLargeGetsDoNotFillTheQueue`, its twin in Go, `ApiRecords.AFullQueueSaysSo`, and `test_the_slices_of_large_gets_do_not_count_as_requests`.
