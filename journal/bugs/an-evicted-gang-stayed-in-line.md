# An evicted client's gang stayed in line

**Found by:** the simulator's trial `torn changes`, in seed 1282 at dab2c4a1. Its checker said that a gang was told `busy` with nobody in its way.

**The answer was right.** The log shows another gang in the line of that name:

| lease time, s | write | answer |
|---|---|---|
| 13.62 | client 17 begins a gang that may wait, and adds `g/2` | filling |
| | client 17 is evicted, its wait ends, and it registers as client 18 | |
| 14.71 | client 18 cancels that gang | ended |
| 14.98 | a third client's gang wants `g/2`, and may not wait | `busy`, with one waiter |

Only the client of the latest `Begin` can cancel a gang, so that an abandoned call does not end its retry's wait. Any other is told that it has no gang. That hid two faults.

**The checker** took that answer for the end of the gang. It now knows who began it.

**The libraries** did not allow for their own eviction. The caller heard that its wait was over, but the gang kept its names until it had been silent for 3 s (J6). No name had two holders.
In C++ and Go, a call whose identity has changed now sends `Begin` before `Cancel`. Python, C and the gateway use the C++ call.

**Rejected.** The service could accept a `Cancel` once the gang's client is gone. But a lane does not see the table of clients, and that changes the result of a logged request.

**Cost.** If an evicted call gives up while another client's retry waits for the same gang, that retry begins again at the back.
A `Cancel` that is itself the first to meet the eviction ends as unknown, and is not repeated, like one that gets no answer.

**Tests.** `GangCalls.OneWhoseClientWasEvicted…` and Go's `TestAGangWhoseClientWasEvicted…`. With the old checker, `GangCalls.AnotherClientsCancel…` gives the seed's violation.
Seed 11 under a prototype of the credit had the same message. It was not run again.
Seed 4688, under a later trial of other timing, showed the same `Cancel` before a lone caller's `busy`.

## Not the same as fdd21c2e

That commit excuses a grant that passes a gang which may not wait, once an earlier claim has taken one of its names. That is right: `Lines::take_back` refuses such a gang at once.
It missed one case. A retry can begin a wait after the gang has all its names, and the checker went on excusing that gang. It now counts every `Begin` of a pending gang.
