# A client's own costly writes expired its leases

**Found by:** an independent tester of the fix for [polls over a rate](polls-ahead-of-renewals.md). 9837135 has it too.

**How it showed.** A client held 100 leases of 3 s, and kept 128 revokes under way at `--connection-rate 300`. In C++ 91 leases expired, and in Python 58 (P7a, D55). Python's `acquire_all` did the same.
None expired with 16 writes under way, or at the default rate.

**Cause.** The renewals use up the write numbers behind the deferred batch, and must then wait for all of it. A batch was bounded in requests, while a rate charges by cost: 128 revokes of 48 units are 20 s at that rate.

**Fix.** In all three libraries a batch is also bounded in cost ([rule 10](../../docs/internals/protocol.md#retries-and-overload)): to 256 units, which is 128 acquires or 6 revokes.
While requests are waiting and the client is not over a rate, each batch may cost twice as much as the last, up to 1,024.
Without that last bound, the Python case still lost 68 to 92 leases, since its batches had grown before the frontend learned of the lower rate.

**Tests.** `RateOfOneHolder.ItsOwnCostlyWrites…`, `SendWindow.BatchesOfCostlyWrites…` and the twins in Go and Python. On real processes, none of the cases above loses a lease now.

**Cost.** A round trip carries at most 22 revokes, 32 `acquire_all` of 16 names, 64 lists or 103 watches, where it carried 128, and a burst takes two round trips to get there.
That is less than the default rate allows once a round trip takes 50 ms, so more of a long backlog of them then ends as not executed. Other requests are batched as before, but wait behind that backlog.
With syncs of 250 ms and 256 revokes under way, an independent tester saw 76 to 98 of them fail, and some reads behind them, where none had. With 64 under way none failed.

## Still open

At a very low rate even 256 units are too many. At a rate of 30, a client with 20 leases, a few waits and 128 acquires under way lost most of its leases. `RateOfOneHolder.ItsOwnPlainWrites…` is expected to fail.
The bound also leaves out a request's length, which the rate charges for. An independent tester lost 3 to 56 of 100 leases to 128 acquires with long names and values, at a rate of 150 (`…ItsOwnLongWrites…`). Counting the length was not tried.
By arithmetic, a batch that has grown to 1,024 units does the same if the rate then drops below some 200.
Two smaller bounds were tried in the simulator, on 216 mixes of leases, waits and backlogs at rates from 30 to 100.

- Batches of 32 units while over a rate cut the expired leases from 145 to 36, but cannot help the first batch. A client's polls then took more of its rate, and reads failed that now succeed.
  A principal's flood would also hold all its other clients to 16 acquires in a round trip.
- Starting every burst at 32 units expired none in the 72 mixes that it was run on. But 128 plain calls then take four round trips at any rate, and with hundreds of waits leases lapsed that are now kept (`ManyWaits.…UnderATinyRate`).
