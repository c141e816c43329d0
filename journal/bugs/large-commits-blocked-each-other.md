# The parts of large commits blocked a small space

**Found by:** an independent test (clients-6).

**How it showed.** In a space of 2 MiB, 13 retries of a finished put of 64 KiB kept every other large put out for 10 s. And 20 clients made at most 30 of 200 such puts in 6 s, though one client made all in 1.3 s.

**Cause.** Only a `Finish` that ran freed its parts, so those of a replayed, cancelled or deferred commit stayed until they lapsed. And a full space dropped single parts, so each of a crowd got some room, and none was whole.

**Fix.** A call that may have left parts frees them, by a `Finish` that names a part too many. That needs no new request, and works at version 4 too, unless the space is over its rate.
From version 5 a full space drops whole uploads, the youngest first, and before those any that lack their first part. So the oldest always complete.

| option | why not |
|---|---|
| Reserve the upload's size at its first part. | A `Stage` does not say the size, and clients of 0.5.0 take any refusal as the end of the call. |
| Reserve the largest size. | The smallest space would take only 11 commits of 2 KB at a time. |
| Drop the upload whose part finds no room. | The tails of uploads that were already dropped take each room that comes free. |

**Cost.** One more write for a large commit that ends so, and an index of uploads. The order comes from the parts' deadlines, so no format changes, but logged results do. An upload that is dropped is sent again in full.
The parts of a client that dies, or of a commit with all 82 parts, still stay for 10 s.

**Tests.** `Uploads.*`, `test_the_retries_of_a_large_put_leave_no_parts_behind`, `TestACommitThatGivesUpOverTheRateFreesItsParts`.
