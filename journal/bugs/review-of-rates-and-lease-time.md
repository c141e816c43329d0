# An attack on the later fixes to rates and lease time

Its subject is [slow-but-served](slow-but-served.md), [the rate among hosts](one-runner-took-the-rate.md), [graces](the-wait-for-proxies.md), [late searches](a-long-search.md) and [skipped places](a-second-thread-ended-a-place.md).

**Found and fixed.** Slow saves [expired leases that 0053776 kept](slow-but-served.md), if a client filled its own window first (`SlowDisks.ExpireNoLeaseOfAClientThatFills…`). The frontend's fuzzer no longer compiled.

**Found and open.** An exact rate has a price. A host that needs 85% of a rate is in doubt beside one address's urgent flood, and loses leases beside two (`SharedRateOfOneHolder.*`).
At 0053776 it lost them too if the two called every proxy, but kept them if they called one. The fix stays: there a fleet of small holders lost its safety to a single address (`SharedRateOfAFleet.*`).
The argument that dead proxies allow no fix [was too wide](../holders-against-waiters.md#why-no-rule-mends-the-first-three).

**What held.**

- By reading: withheld time goes only to graces, the clock's reading is computed as before, and both are in the log. So lease time is never fast, and a replay is exact. A batch's header still fits 10 bytes.
- By reading: a client belongs to one principal, so a skipped place cannot lend quota to another. A host's record outlives each list that points to it. The frontend's fuzzer, now with a host's allowance, found nothing in 90 s.
- In the simulator, against 0053776: a flood that has up to 15% dropped, also with slow disks or loss; fleets at 88% of their rate through an outage, a proxy's death and an ordinary flood. No lease expired.
- A real socket, with 200 holders that reach only that frontend, and a keyless flood that grew in steps. No lease expired, with up to 81% dropped.
  Lease time ran at 97% while 17% were dropped; at 0053776, at 37% while 13% were. No automatic test floods a real socket.
- The [smaller bench](late-expiry.md), once each at 27,000 calls a second: 39 late expiries at 0053776, and none now. At 37,000 the machine was too busy for either to show any.
- The trials of the known issues still break only the checks that they name. Disks of 200 ms still stall handovers there, since one address has hundreds of leases.

**Changed tests.**

| test | verdict |
|---|---|
| `Directory.OneHostAtManyFrontends…` | Exact, for a new rule. It is stricter about the rate, and gives the other host half where it had all. That is the price above. |
| `…AKeysGraceEndsOnTime` | Stricter: it allows 0.1 s where it allowed 37 s, and checks that the key works until then. |
| the bound in `SharedRate.AnotherHostsUrgentCallsLeave…` | Stricter: it is halved. |
| the scenarios' `wake` | No older scenario has it, so they play as before. |

**Seen to fail.** `…OneHostAtOneProxy…` fails at 0053776. With the fix taken out, so do the new scenario (in C++), both `DeadWaiters.AForgottenWaiter…` and `Forwarding.AFrontendThatIsBehind…`.
No test of shared rates noticed when unnamed hosts counted as one; `Directory.AFrontendsUnnamedHosts…` now does.
