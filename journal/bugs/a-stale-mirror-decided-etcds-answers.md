# A stale mirror decided etcd's answers

**Found by:** independent tests of the etcd front (etcd-2, public-1, access-5, access-8, etcd-10).

**How it showed.**
- After a confirmed `Compact` at one front, a transaction at another read below it, and wrote: 72 times of 80.
- A front that was cut off confirmed a watch with its own old revision. Node's client resumes after the last header, so it was told 20 old changes as new.
- Ten seconds after its key was revoked, a front still gave every value to `serializable` reads, and its history to watches.
- A JSON transaction that was nested 31 deep was committed, and refused with 429, since protobuf prints fewer levels than it parses.

**Cause.** The rule was "only a commit may rely on a stale mirror, since its guards are checked". But no guard covers the floor or the key's rights, and a watch with a start revision had been excused from its barrier for speed.

**Fix.** Whatever decides an answer is guarded by the commit, or read after a barrier.
- A request that names a revision in any branch takes a barrier. Looking only at the branch that the stale plan takes is not enough: after a failed guard the plan is made again with no new barrier, and may take the other.
- A watch starts after a barrier. It is confirmed earlier only if the mirror has its start revision, so that no header is below its start.
- The mirror's compaction is no longer capped by its own revision. It was raised before the fetched pages were applied, so it could lag even after a barrier.
- A [denied front](a-front-forgot-that-it-was-cut-off.md) serves nothing.
- Nested answers are printed one level at a time, and a transaction whose answer might pass a limit is evaluated before its commit.

A compaction that is logged between a transaction's barrier and its commit does not refuse it. The two calls overlap, and the values that it reads are right.
A `Compact` that comes between a watch's early confirmation and its barrier cancels that watch, if it starts below it (review-c4). etcd also cancels a watch that has not yet caught up, and a barrier before each confirmation [held locks to 6,000 a second](../etcd-front.md), so this stays.

**Tests.** `TestNoFrontServesANewRequestBelowACompaction`, `TestAStaleFrontNamesNoRevisionFromBeforeAWatch`, `TestAFrontWhoseKeyIsRevokedShowsNothing`, `TestADeepTransactionGetsEtcdsAnswer`, and `TestSeededRequestsGetEtcdsAnswersThroughFaults`, which the old front fails at its first fault.
The older seeded comparison had a line that waited for a front to hear of a compaction, and so hid the bug. It is gone.

**Cost.** One more barrier for such a write, and before a watch's first event. A `serializable` read that names a revision now needs the cluster. [The figures](../etcd-front.md#what-the-barriers-and-deadlines-cost).
