# One wrong date among three replicas

**Found by:** an independent tester of the core.

**How it showed.** One of three replicas had a date that was an hour ahead. After a few failovers the tokens were an hour ahead too, and a later `restore` granted lower ones (D37, P6c).

**Cause.** A session takes the median of its quorum's dates. A quorum of three replicas is two, and their "median" was the higher.

**Fix.** Two dates that disagree decide nothing. The candidate waits one timeout for the third replica's. If none comes it takes the lower, unless that is over a minute before the log's last session, as after a flat battery.
`accept-loss` had the same flaw, within its tolerance of a minute. It now refuses if only two replicas answer, and their dates are 10 s apart.

**Tests.** `Resumption.OneWrongClockOfThreeReplicas…`, `Resumption.OneClockOfTwoThatIsAhead…`, `Succession.TwoDatesMustAgree…`.

**Cost.** With one of three replicas down and the other two clocks over a timeout apart, a view change takes one timeout longer.

**Still open,** and new with this fix. With one of three down, a clock that is behind, though not behind the log, holds the tokens back. The two replicas would see the same if the other clock were ahead,
so no choice is right in both runs, and refusing to serve would break P5b. The lower date does harm only if those two are old disks that run again after an accepted loss or a restore, which the runbook forbids.
The higher did harm at any restore. `Resumption.OneClockOfTwoThatIsBehind…` is expected to fail.
