# An idle client's second copy goes to its next frontend

**The problem.** A runner that calls once a second learns that its proxy is dead only at its next call. That call then waits for three copies, about 55 ms.
After the loss of a zone such calls are 4.6% of all, and [need 1.5 to 2 s](backlogs.md#region-zone-drains-and-still-misses) to fall below 1%. The servers are not busy meanwhile.

**The rule** is the hedge of [rule 4](../docs/internals/protocol.md#retries-and-overload). A connection that has heard nothing for 100 ms sends a call's second copy to the next frontend of its route, and stays where it is.
If its own frontend has died, the answer brings a route without it. If only a datagram was lost, nothing else changes.

`IdleClients.LoseOneTimeoutToADeadProxy` has 2,000 simulated clients that call once a second, with 1% loss and four proxies. These are the calls from 0.3 to 1.3 s after one proxy's death.

| | p50, ms | p99 | p99.9 | datagrams a call |
|---|---|---|---|---|
| three copies, then a search | 5.3 | 54 | 75 | 1.35 |
| **with the hedge** | 5.4 | **15** | 52 | 1.18 |

`region-zone` was not timed with this change by itself.

| option | |
|---|---|
| Search at the first timeout | A prototype halved the slow time of a zone's loss with it. But 2% of calls lose a datagram, and one in twenty is slower than the advice. So by calculation a third of such runners would be away from their own frontend, and perhaps their zone, at any time. |
| Send the second copy to both | Only reasoned about. It adds up to 0.07 datagrams a call, where the target leaves 0.03. |
| Hedge the third copy | Only reasoned about. The call then takes two timeouts, which is over 20 ms. |
| Never leave a frontend for a hedge's answer | A client that alone cannot reach its frontend gets no new route, and would lose a timeout at every call. So a second hedge in a row is a search. |

**A wrong guess.** At first only an `Advice` that counts showed that the connection's own frontend was alive. One that has paused for 10 ms answers after the next frontend, with an older echo.
So in `hiccups-on-loopback` (seed 6784), seven runners left a healthy frontend. Any `Advice` from it now clears the suspicion. A replay can thereby cost a call two more copies, as before.

**The price.** A call that is only slow reaches the log twice, once through each frontend, and its rate is charged twice. A write still takes effect once.
