# A client's own costly writes expire its leases (open)

**Found by:** an independent tester of the fix for [polls over a rate](polls-ahead-of-renewals.md). 9837135 has it too.

**How it showed.** A client held 100 leases of 3 s, and kept 128 revokes under way at `--connection-rate 300`. In C++ 91 leases expired, and in Python 58 (P7a, D55). Python's `acquire_all` did the same.
None expired with 16 writes under way, or at the default rate. Go was not run.

**Cause,** by reading. The renewals use up the write numbers behind the deferred batch, so the whole batch becomes urgent. A renewal then competes with 128 calls of 48 units each, which is 20 s at that rate.

**Still open.** No fix has been tried. A batch is bounded in requests, and would have to be bounded in cost, in all three libraries. `RateOfOneHolder.ItsOwnCostlyWrites…` is expected to fail.
