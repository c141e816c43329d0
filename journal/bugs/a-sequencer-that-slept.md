# A sequencer that slept through an accepted loss

**Found by:** the review of deb9149.

**How it showed.** A sequencer was paused during `accept-loss`. When it woke beside a majority of the old disks, it went on in its old session, and issued
tokens far below those of the new history, after any delay. 0ee5b35 had removed the timer that prevented most of this, with its two tests.

**Cause.** A session ended only when its sequencer heard of another.

**Fix.** [A session lapses](../../docs/internals/replication.md#session-change) after 10 s, and an accepted loss grants nothing for as long. That replaces the warning that told the operator to restart
every sequencer. The lapse, the age of an election's round, and the life of an order to accept a loss all count suspension. Lease time still does not.

Two first versions were wrong. When the lapsed sequencer stood down, its clients wandered, and fleets failed after an outage of 60 s. And each of its heartbeats erased
its own offer at the replicas, so a lone sequencer on slow disks got no session in 3,000 views.

**Tests.** `Resumption.TokensGrowThoughTheOldSequencer…`, `Resumption.ACandidateWhoseMachineWasSuspended…`, `AcceptedLoss.AnOrderExpiresInASuspended…`,
`AcceptLoss.IsNotShortenedBelowTheLapse…`, `Failover.ALoneSequencerWhoseSession…`, and the model's `SessionNeverLapses`. The two removed tests are back, as
`Resumption.TokensMoveUpToTheDateAfterALong…`. Their outage is now 10.1 s and not 4 s: that is the least that `accept-loss` waits, so no shorter one can hide a grant.

**Cost.** One more view after an outage of 10 s. No service while writes take [10 s or more](very-slow-disks.md) on most disks, where it used to crawl.
