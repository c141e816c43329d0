# A waiter's turn comes while its frontend is failing

**Found by:** `AtThePeak.EveryBoundHolds`, in different scenarios after each change of message sizes. **It is open.**

**How it showed.** A dead holder's lease reached its waiter over 100 ms late (P8a). These runs are at cluster version 4. Seeds 1 and 2, which the test runs, are in time in all four.

| scenario | late seeds | by |
|---|---|---|
| `slow-standby` | 9 of 16: 4 to 7, 11, and 13 to 16 | 0.11 to 0.29 s |
| `frontend-half-cut-off` | 3 of 48: 20, 25 and 47 | 0.20 to 0.39 s |
| `lost-sequencer` | 2 of 48: 23 and 32 | 0.10 to 0.13 s |
| `large-datagrams-lost` | none of 48, so its earlier miss was not traced | |

**Cause.** A frontend whose link to the sequencer has just failed or slowed cannot tell that from a failover or a slow group. So it defers its calls, for up to 200 ms at a time, and its clients stay.
They leave once it falls silent or its route changes, 0.35 to 0.6 s after the fault. A turn that comes before then waits.

| run | the fault | the turn | what followed |
|---|---|---|---|
| `slow-standby` 5 | 2.525 s | 2.879 s | The notice is prompt. The `Confirm` goes through the standby, and takes its 280 ms. The new route comes at 3.082 s, and the grant at 3.165 s. |
| `frontend-half-cut-off` 20 | 2.515 s | 2.670 s | Another proxy brings the notice. The waiter's own defers the `Confirm` for 200 ms, and then falls silent. The waiter moves at 2.868 s, and holds 4 ms later. |
| `frontend-half-cut-off` 25, 47 | 2.515 s | 2.670 s | No notice arrives. The poll is deferred until the proxy falls silent, and the waiter moves at 3.050 and 2.871 s. |

The first guess, that a waiter comes back to the slow standby, was wrong for seed 5: it had not yet left. In seeds 4 and 13 too, the late turn came within 0.6 s of the fault.

**The attempt** (52d0e00c, undone in cd5195e4). A waiter sent one copy of its urgent calls to a second frontend, 40 ms after a notice.

| seeds | before | after |
|---|---|---|
| `slow-standby` 5, 14, 15 | 0.29 s | 0.05 s |
| `slow-standby` 4, 6, 7, 11 | 0.20 to 0.29 s | the same |
| `slow-standby` 16 | 0.29 s | 0.20 s |
| `slow-standby` 10, 13 | in time, and 0.11 s | 0.44 and 0.24 s |
| `frontend-half-cut-off` 20 | 0.20 s | 0.05 s |
| `frontend-half-cut-off` 25, 47 | 0.39 and 0.21 s | the same |

So `slow-standby` still had 7 late seeds of 16. Why the copy did not help those, or made two worse, was not traced. It cannot help a waiter that gets no notice, as in [a turn during a search](a-turn-during-a-search.md).
A whole fix needs a second frontend that knows each waiter, and a `Confirm` that does not depend on the first. That changes the rules of every client.

**Tests.** `ProxyOutage.AWaiterWhoseProxySlows…` and `ProxyOutage.AWaiterWhoseProxyIsCutOff…` force the cause, and are expected to fail. `AtThePeak` excuses none of this, so a change of timing can make it fail again in these scenarios.

## The miss in lost-sequencer is the test's

In seed 23 the sequencer is lost at 2.515 s, and service is back at 2.58 s. The ten leases then held pass on about 120 ms late, which is 55 ms beyond the outage, and within P8a.
But the test counts an outage only as three whole intervals of 10 ms with no answer, and one stray answer half way split this one. So it subtracted nothing. The measure was left as it is, since it errs on the strict side.

## Three other tests that timing moved

- **`burst-3`** keeps P8a in seeds 1 and 2, so it is no longer expected to fail. The known issue is not gone: seed 3 is 0.15 s late, alone among the first six.
- **A busy fleet's traffic in an outage** stayed within its bound in 100 runs after 3447b2b3. That commit changed only the simulator, so it hid the bug.
  In six runs each, the worst second had up to 1.60 datagrams for each call with frontends 60% busy, 1.78 at 80%, 1.89 at 90% and 1.99 at 95%. Only at 95% was the bound missed, in four runs. `Overload.AFleetSendsLittleMore…` now runs there, with a control at 60%.
- **Seed 940003630** of the lasting faults takes 17 s again, with the trace in [three slow seeds](three-slow-seeds.md). The election ends at 5.46 s under s0, whose votes come only from r0, r4 and r2, and r2's writes take 2.4 s. It is now expected to fail.

## New proxies advise too short a wait

Seed 20500972644076672 misses "a calm call takes about one datagram each way", which it kept at 8d013286. Its 64 proxies see about 55 calls a second each.
A frontend's estimate of the latency starts at 2 ms and follows 128 calls, so it needs seconds to reach this fleet's. Meanwhile clients send needless copies: 478 in 3,677 datagrams, after a mean advice of 3.0 ms where the median call takes 3.1 ms.
The datagrams for each call fall from 1.24 to 1.11 during the calm second, and the bound is 1.15. The estimator has not changed since 8d013286, so this looks like an old bug that timing moved. The commit that tipped the seed was not sought.

Six seconds later they are at 1.02.

It is open, and `Overload.AFleetSendsNoNeedlessCopies…` is expected to fail.

**The attempt** (1dc2830c, undone in the next commit). The estimate was the plain mean of the first 128 calls, in which the first guess counted as eight. That passed the test; with sixteen, it just missed.
`Overload.ABusyProxy…` and `Overload.AFleetSendsLittleMore…` no longer showed their bugs either, and why was not traced. But it moves the timing of every run, and three tests that keep their bounds only at some seeds then failed:
`slow-standby` and `slow-proxy` of `AtThePeak`, by 0.20 and 0.11 s, and `OverloadedFrontend.LeavesNoSlowRetriesBehindAtEight…`, at 7 of 12. A unit test of the advice failed too.
To try weights until those pass would only choose seeds. So this waits for the two bugs behind them: the one above, and [an idle client's timeout](two-bounds-that-one-seed-hid.md).
