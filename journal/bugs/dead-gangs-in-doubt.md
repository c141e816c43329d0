# In doubt, dead gangs kept a free name from a live waiter

**Found by:** an independent test of 9f0c80d8 (leases-3 and record-6).

**How it showed.** A scheduler with waiting gangs died together with two of three proxies. A live waiter behind them got the released name after 14.5 s behind 60 gangs, 20 s behind 100, and 58 s behind 300 (P8a, P8b, X30, N32).
Behind one dead gang, a sharer still waited after 30 s for a name that had room. With the proxies alive, each grant was on time.

**Cause,** from reading the code. `work_on_gangs` ends silent gangs by the horizon, which stands still in doubt. `WaitQueues::hear_rival` ends only the gang that has been called, one for each keep-alive, and `advance` then calls the next dead one.
A gang that waits first behind sharers is never called, and `challenge_for` does not count the sharer behind it as blocked.

## Still open

Once a live claim waits behind them, `advance` should skip all gangs whose `lapses_at` has passed, as it skips lone waiters. No fix has been tried. `Overdue.DeadGangsAreSkipped…` is expected to fail: its waiter needs 19.8 s behind 100 gangs. No test shows the case of the sharer yet.
