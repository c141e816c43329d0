# One wrong date among three replicas

**Found by:** an independent tester of the core.

**How it showed.** One of three replicas had a date that was an hour ahead. After a few failovers the tokens were an hour ahead too, and a later `restore` granted lower ones (D37, P6c).

**Cause.** A session takes the median of its quorum's dates. A quorum of three replicas is two, and their "median" was the higher.

**Fix.** Two dates that disagree decide nothing. The candidate waits one timeout for the third replica's. If none comes it takes the lower, unless that is over a minute before the log's last session, as after a flat battery.
`accept-loss` had the same flaw, within its tolerance of a minute. It now refuses if only two replicas answer, and their dates are 10 s apart.

**Tests.** `Resumption.OneWrongClockOfThreeReplicas…`, `Resumption.OneClockOfTwoThatIsAhead…`, `Succession.TwoDatesMustAgree…`.

**Cost.** With one of three replicas down and the other two clocks over a timeout apart, a view change takes one timeout longer.

## A clock that is behind held the tokens back

That fix brought this. With one of three down, the lower date was taken even if it was wrong, unless it was behind the log. That does harm only if the two are old disks that run again
after an accepted loss or a restore, which the runbook forbids. The higher date did harm at any restore.

**Cause.** The log's date refuted only what was earlier than the last session, however long ago that was.

**Fix.** The candidate adds the time for which it has known that session, by `CLOCK_BOOTTIME`, less 1% for drift. A date that is 10 s before that is wrong, so the other is right.
A smaller error does no harm, since the two histories do not save within 10 s of each other.

**Tests.** `Resumption.OneClockOfTwoThatIsBehindDoesNotHoldTheTokensBack`, `Resumption.OneWrongClockOfTwo…AfterASleep`. **Cost.** None.

## Still open

The lower date is still taken if the candidate was restarted, or if the error is within the allowance for drift. `Resumption.OneClockOfTwo…AfterARestart` is expected to fail.

No rule can close this and go on serving. Let the third replica be down for a day, and the two clocks, monotonic ones included, drift a minute apart. In one run the first is fast, and in its twin the second is slow.
Every server sees the same in both. The higher date lowers the tokens after a restore in the first run, and the lower does so beside a later history in the second. These were rejected on paper:

- **A sequencer's date as the third.** It may share the first clock, in both runs.
- **A wait,** until the dates agree or the lower has reached the higher. That is safe in both runs, but stops a sound majority after any restart for one wrong clock, against P5b and D24.
  It would not keep those old disks from giving a lease two holders.
- **The time in the marker,** so that it outlives a restart. It would help against a step of the date, but not against the twin. And a container may have another `CLOCK_BOOTTIME` after a restart,
  which would refute the right date, and bring back the worse bug.
