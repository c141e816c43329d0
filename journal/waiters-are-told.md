# Waiters are told

**Problem.** Two things about a wait depended on how many others waited.

- A gang got no notice, so it polled, and the service spread the polls of all gangs to ten a millisecond. A handover took 35 ms in a line of 300 gangs, and 145 to 181 ms in one of 3,000.
- Among 10,000 waiters, keep-alives are 1 s apart, but a turn lasted 500 ms. No notice reaches a waiter whose frontend has died, so after a failover any caller could pass it.

And three pieces of C++ each had their own idea of when a wait should ask again.

## A gang's notice

A gang is sent `YourTurn`, with its lease's token, once its last name is kept for it. A client of 0.4.0 knows no place by that token, and goes on polling.

| question | choice | what lost |
|---|---|---|
| When? | When all its names are kept. | At each name that it rests at: a gang would then send one `Confirm` for each holder. |
| To which connection? | That of its last `Confirm`, which is kept in the member at which it rests. | The lease's: a gateway's caller, or a retry, uses another. A field of the gang needs a new row in snapshots. |
| What if it is lost? | That member's alarm repeats it, at gaps that double from 5 to 160 ms. | A fixed gap: 10,000 gangs that die at their turns would cause millions of notices. |

A gang still polls, since a `Confirm` is its sign of life, and clears a dead holder's gang out of its way.

| a handover, on real processes | in a line of 300 gangs | of 3,000 |
|---|---|---|
| before | 35 ms | 145 to 181 ms |
| with notices, at a load of about 65 on 32 cores | 9.7 ms | 5.2 ms |
| at a load of over 160 | 28 ms | 59 ms, and 143 ms on four cores |

Each is one run, and none was on a quiet machine. The 3,000 gangs share one Python process, whose 10,000 polls a second probably starved in the last row. That was not traced.
In the simulator, 20 of 20 gangs among 1,000 hold within 25 ms of a release (`CrowdedOffers.*`).

## A turn outlasts a pause

| option | verdict |
|---|---|
| Short pauses for those that are first in line | 250,000 waiters may all be first, and would send over a million keep-alives a second. |
| Every turn lasts until its waiter counts as silent | The simplest, and within P8b. But every waiter that is killed would stall a busy line for up to 3 s, not 0.5. |
| Every turn lasts 1.3 s | The same cost, smaller, also in the many clusters that have few waiters. |
| Turns follow the number of waiters | A lane knows only its own, and results must not depend on how names are spread. |
| A bit in the batch says that a frontend was lost | The loss is noticed after some turns have begun, and no server sees a client's own link. |
| **A place remembers that its group was told to pause long** | Chosen. Its turn is 800 ms longer, but never ends over 500 ms after the waiter counts as silent, so P8b stands. |

Only the last was built. The mark is one nanosecond of the place's `active_until`, so no format changes.

**The cost:** where pauses are long, a waiter that died in the last 2 s delays the next by 1.3 s, not 0.5. That includes the back of a line of over 125.
**The gap:** the router knows only the pause that it gave a group last time. So a new client's first pause is not covered.

## One state machine

`client::Waiter` has the stages of standing in line: asking, told, and resting. It owns the seat, the notices and the pause. `Acquirer`, `GangCall` and the gateway's `Place` each derive one, and only say how to send a `Confirm`.
So the gateway no longer drops a notice that comes while it asks, and two waits for one token both hear of it. `Acquirer`'s four kinds of timer and two flags became one timer and five named stages.

Joining a line and giving up stay three pieces of code. They differ in what they send: secrets and late grants, idempotency keys, and a gang's parts.
In Go a wait is a goroutine, whose stage is where it blocks, so only the gang's notice was added.

## What is left

- **Many turns at once.** A client confirms 128 in a round trip. A turn that lasted while its waiter's keep-alives came would mend that, but a client that keeps alive and never confirms would then block a name for its whole wait.
  A bound on that needs state for each turn, and only moves the limit. One request that confirms many turns is the real fix.
- **A dead or slow frontend** still makes its waiter late, by a pause and a search. That needs a second frontend that knows each waiter.
- **The largest gang** still takes up to 300 ms behind a dead scheduler. Granting it alone takes 66 ms.
