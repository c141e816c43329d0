# An outage used up a key's grace

**Who found it.** An independent test of upgrades.

**How it showed.** A grace of 15 s began, and three replicas were down for 20 s. Then 4.2 s were left, and a holder that still had the old key lost its lease (N75, D50). An outage that delayed a rotation's answer did the same.

**Cause.** A grace must not last longer because lease time is slow, so each batch says how much time the clock has withheld. That was all elapsed time, even while nothing was answered.

**Fix.** The sequencer withholds only time in which slots are answered, and so a key can be used. The state machine is unchanged.

At first every wait of over 95 ms was an outage, and an independent test found that uneven disks then doubled a grace. A wait of up to 2 s now counts while a majority of the replicas is heard (`Grace.EndsOnTimeThoughSlowSyncs…`).

**Cost.** A stolen key's grace ends later by the length of an outage, or of syncs beyond 2 s. Disks that hang take 2 s from a grace.

**Test.** `WholeOutage.UsesUpNoGrace`, `Grace.LosesNothingToAnOutageThatDelays…`, and `Grace.StandsStillInAnOutage`, which replaces a test of the opposite.
