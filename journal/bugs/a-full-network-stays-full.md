# A network that a burst has filled stays full (open)

**Found by:** putting back the two tests of [the overload model](../overload.md), which d4352bd4 had removed. They are now stories of the simulator, with the same clients, rates and bounds.

**How it shows.** A hundred clients share a frontend whose network carries 1,000 datagrams a second, in and out together, and queues them for up to 2 s. At 150 calls a second the p99 is 8 ms.
After 2 s at 1,000 calls a second, the load is 150 again. But calls take about 3 s from then on, in 30 seeds of 30, and a few time out. Two seeds that ran for another minute did not recover.
The model drained its queue in about 5 s. No real cluster was tried.

**Cause, as far as it is known.** While answers are that late, the clients send 540 datagrams a second, where they sent 155. With an answer to each, that is just over the budget, so the queue keeps its length. No view changes.

**Why it is open.** Clients would have to send more rarely while their round trips are long. That also delays renewals and searches in an outage, so it needs runs of every fleet. It was not tried.

**Tests.** `SmallNetwork.AFleetGetsOutOfAQueue…` is expected to fail, and `SmallNetwork.CarriesItsUsualLoad` is the same story without the burst.
The model's other test starved calls in 4 of 30 seeds, and ran a good one. `SmallOverload.*` runs 30 seeds, and all pass.
