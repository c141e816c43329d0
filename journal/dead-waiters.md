# Dead waiters

**Problem.** A waiter that died kept its place until its wait ran out, up to 24 hours, and then held up its
line for a whole turn of 500 ms. A standby that was killed 120 times left an election with no leader for 60.6 s.
P8 allows 4 s however many are dead, and a live waiter must keep its place through outages, loss and overload.

Waiters already poll at least once a second, so silence is the signal. The options were reasoned about, not built:

| | the first live waiter behind 200,000 dead | a live waiter that is silent for 3 s |
|---|---|---|
| end a place after 3 s of silence | waits for 200,000 removals, which at 2 ms a tick take over a second more | goes to the back |
| end it only when it reaches the front | the same | goes to the back, with all others, if the line moves meanwhile |
| **skip it, and end it much later** | waits for no removal | has its place back with its next poll |

**Skipping costs nothing.** A poll makes a place active until the first whole second that is at least 2 s away,
and a line is a B-tree sorted by that time and then by token. So the active places are at most three runs at its
end, and the first waiter is the lowest of three tokens. Dead places drop out as time passes, with no timer, and the
sweep removes them 30 s later like expired leases. A poll moves its place at most once a second.

The worst delay is 3 s of silence plus a turn that began just before: 3.5 s (`DeadWaiters.DelayTheFirstLiveOne…`,
with up to 199,999 dead).

**A missed turn is silence too.** It used to end the place, so 500 ms of overload at the wrong moment sent the
first waiter to the back. Now its `active_until` is the end of its turn, and the same rule skips it.

**What it costs.** The line is first come, first served only among active waiters, so the bench's checker excuses
a waiter that was passed if it may have been silent or missed a turn. The clients and the audit's model, which
counts waiters but does not order them, needed no change.

**One special case.** A client that never heard the answer to its `Acquire` has a place that it cannot poll or
release, and "asking twice" would keep it from a free name for 30 s. So asking again ends a skipped place
(`DeadWaiters.AClientIsNotKeptOut…`).
