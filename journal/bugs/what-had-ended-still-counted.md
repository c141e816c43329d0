# What a request had ended still counted against quotas

**Found by:** independent tests of 9f0c80d8, leases-2 and leases-5.

**How it showed.** A principal with a quota of 5,000 released a gang of 4,000, and its next gang was refused as `full`, 27 times in 36. With lanes, an `acquire_all` that made eight overdue leases yield was refused at a quota of 8, though none was left.

**Causes.** Quotas counted rows, and an ended gang's members keep theirs until its work reaches them. A request that spans lanes counted the other lanes before it cleared its names.

**Fix,** from cluster version 5 on. A gang counts by its size, against its lease's owner, from its first request to the one that ends it or passes it on. Its rows do not count. The other lanes are counted when the room is checked.

The same mistake was in three more places: `max_leases`; what `principals` shows, and so the refusal to drop a right while a principal has leases; and a preemptor that takes the place of its own plain wait.

**What now bounds the table.** Quotas used to. A client can add members faster than the background removes them, so each new member now pays for two steps of the gangs' work at the end of its slot, while any ended one is left.
A table may also hold twice `max_leases` rows, beyond which a request is told to try again. No test has reached that.

**Rejected.** To pay within the request that adds the members. Removing one settles its queue, which can end that request's own lease: [the crash](a-gang-that-ended-as-it-was-granted.md) again.

**A mistake on the way.** A restore counts a gang's members many at a time, and the new count took them for one. The fuzzer's second replica differed in 58 seeds of 100.

The first story about lanes passed on 0.5.0 too. At lease time zero the lanes have no tokens to spare, so all its names were at home.

**Cost.** A slot that adds members beside an ended gang does up to twice as many steps more. `principals` counts a gang in full from its first request.

**Not changed.** Three things are still freed in the background, and count until then: a removed space's history and staged parts, and the further keep-alive groups of a client that has left. All were only read, not shown.

**Tests.** `GangCounts.OneThatHasEnded…`, `…OneThatHasPassedOn…`, `…APreemptorTakes…`, `…ATableThatEndedGangs…`, `OverdueInSeveralLanes.*`. The fuzzer recounts every principal's leases.
