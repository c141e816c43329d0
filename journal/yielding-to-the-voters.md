# Yielding to the voters

## The problem

`region-zone` was slow for 5 to 9 s against a target of 3, `region-churn-zone` never drained after the zone's return, and `region-churn` had slow spells with no known cause.
**The targets are still missed.** This entry says what the slow seconds consist of, and what we tried.

## Method

All servers and the generator shared a machine of 32 virtual cores. A throwaway script read every thread's `schedstat` each 100 ms.
A throwaway patch made each replica report its longest turn, sync and wait for execution as often. Each row is one run.
A **wait** is the percentage of time that a thread was runnable and had no core.

## What the slow seconds consist of

These runs are of dab2c4a1, with under 0.3% steal.

| | p99, ms | the leader's router, % busy | its loop's wait | the sequencer's loop's wait | the median replica's worst sync, ms |
|---|---|---|---|---|---|
| `region-zone`, 2 s after the loss | 56 to 106 | 45 to 54 | 1 to 6 | 5 to 12 | 4 |
| without the zone | 14 | 50 | 4 | 6 | 3 |
| 3 s after the return | 270 to 1,560 | 64 to 79 | 32 to 40 | 31 to 37 | 15 |
| `region-churn-zone`, from 10 s after the return | 2,400 to 5,000 | 87 | 20 to 24 | 27 to 30 | 7 |

- **The machine has no idle cores.** We had [counted eight](where-the-time-goes.md#why-the-last-were-last), but they are among the eleven to which the generator pins itself. All servers share the other 21.
- **The loss is the clients' part.** The servers have room, while calls [wait for dead proxies](an-idle-clients-dead-frontend.md).
- **The return is a lack of cores.** Each laggard takes one for its loop, up to two for execution and more for a restore, just as a third of the fleet comes back. Goodput then fell below the offered load while the router was a third idle.
- **Syncs and long turns were a wrong guess.** No turn of the leader took over 19 ms, and no sync of the median replica over 15.
- **The spells of `region-churn` began with the leader's snapshot,** which took its router from about 85% to 98%. By a profile, a snapshot costs the router about 0.3 s.
  With the cheaper router of a9ee4def, the worst spells were slow syncs on all five replicas at once, of 36 and 204 ms. The leader's snapshot still adds about 4 ms to p99.

## What we tried

These runs have the cheaper router, and the code of 3cd55fa4 with switches.

| `region-churn` | steal, % | p99, ms | the median window's p99 | slow for, s |
|---|---|---|---|---|
| neither | 0.04 | 98, with that sync of 204 ms | 15.9 | 6.0 |
| the leader's snapshot gives way | 0.04 | 21.9 | 15.6 | 6.3 |
| and followers execute under `SCHED_IDLE` | 0.07 | 21.8 | 16.5 | 7.2 |

**The leader's snapshot gives way: removed.** It had one job among the waiting slots in place of four, and one turn in 30 s in place of two. Its snapshots took 6 s instead of 4, at the same latency or worse.
An older snapshot also lengthens a deposed leader's replay.

**Every follower's execution under `SCHED_IDLE`: removed.** A follower yielded until it was 100 ms behind. The leader's loop waited as long as before, 3 to 12% of the time.
Followers' routers are 80% busy, so they soon fell behind, and that would lengthen a failover.

**A laggard's restore and replay under `SCHED_IDLE`: kept, on thin evidence.** Our one pair of `region-zone` runs had 15% and 6% steal, and shows nothing.
In one run of `region-churn-zone`, with 0.3% steal, the two laggards stopped yielding 15 s after their return:

| after the return | p99, ms | the leader's loop's wait | all five loops' waits | the laggards' lag, in thousands of slots |
|---|---|---|---|---|
| 0 to 4 s, while they fetch the log and one restores | 36 to 45 | 10 to 19 | 35 to 56 | |
| 10 to 15 s, while they yield | 29 | 12 | 52 | grows by 18 a second |
| 20 to 25 s, at the usual priority | 40 | 23 | 107 | shrinks by 15 a second |

Both voted after 5.9 s, and no backlog formed: the run's p99 was 56 ms, against 3,951 at dab2c4a1. Much of that is the router's gain, which we did not time apart.
Every window after the return was still above 20 ms, as were those before the loss. Other followers yielded in that run too.

So yielding moves a laggard's work to later, and only a full machine feels it. We chose `SCHED_IDLE` over fewer threads, because it costs nothing where cores are free and the loop can undo it at once.
The kernel lets a thread leave that policy only with a privilege, so a replica without it never yields. Nice 19 needs the same privilege, and was not timed.

**A donor's turn and a laggard's write are bounded: kept, and not timed apart.** Requests pile up during a donor's pause, and one turn answered them all.
On an overloaded machine, a fault test with two empty followers and 20 to 50 MB of records made a needed donor log turns of 3.8 to 6.5 s, and stopped the service for 24 and over 50 s. With these changes that test passed.
A laggard appended all the stamps behind its last gap within a few writes. A fixed bound on a write would keep a slow disk from ever catching up, so twice the live stamps come on top.
Entries that a laggard fetches after a snapshot, or to adopt a view, are bounded only by their pace.

## Two silent sequencers

A leader steps down if a second sequencer falls silent within 3.2 s, which happens on machines that are short of cores. **We mended that, and took the change back.**
In 3cd55fa4 the leader steps down only if a follower's log has a slot that the sequencer never told the leader of. Followers already report their logs' ends, so no message changes.

But `FlappingLink.CostsNoRunningHolderItsLease`, with outages of 30 to 90 ms that are 10 ms apart, then lost leases far more often:

| the leader stays | seeds that lost a lease |
|---|---|
| never, as today | 2 of 48 |
| if no follower has a stamp that it missed | 8 of 16 |
| and it has just heard the standby | 11 of 48 |
| and it has heard the standby all through the silence | 9 of 48 |

We did not trace why. Our guess is that needless failovers keep leases in doubt, and that one leader stretches its timeouts until there are none. If so, the fault is in lease time, and the two seeds of today show it too.

## What is left

- **A laggard's replay barely outruns the live load.** In `region-churn-zone` it would take a minute. A fresh snapshot from a peer would be shorter by about half, by calculation.
- **A deposed leader restores its own last snapshot,** and replays up to 30 s more than another laggard. Only its priority changed.
- At dab2c4a1, both laggards of `region-churn-zone` fetched log for 2.5 s, until the leader trimmed it, and then began again with a snapshot. They voted after 12 s. A leader could keep its log for a laggard that makes progress.
- `region-catch-up` was not run again.
