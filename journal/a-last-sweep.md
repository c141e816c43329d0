# Fresh seeds before release 0.5.0

None of 108,000 seeds gave a client a wrong answer. Each commit ran `tidelock-sim --count 2000` again and again.

| commit | seeds | failed |
|---|---|---|
| 9f0c80d8 | 30,000 | 1 |
| 4e09b701 | 16,000 | 6 |
| 777016d0 | 36,000 | 6 |
| ec529221 | 26,000 | 4 |

| what failed | seeds | cause | outcome |
|---|---|---|---|
| a replica's state differed | 19159043096445300, 19159043096445753 | the checker: see below | mended |
| an outage took over 100 ms from a lease | 10444827451720347, 19159043096445139, 4249176502173774, 51352846519502571 | [a late report of a slow disk](bugs/a-late-report-of-a-slow-disk.md) | fixed for the first two; the others are a new known issue |
| a sequencer that lost large datagrams was replaced late | 36876582542902118, 10444827451720671, 11236489883025757 | In each, the storm had just had one or two views for `no_answers`. By arithmetic, and not by a probe, [complaints waited](bugs/stranded-clients.md#a-third-fault). | a new known issue |
| the fleet of `outage-60s` sent 1.5 to 2.0 datagrams for each call | 15694124183191776, 63373975320790176, 13166833506976800, 50836721859823200 | That matches [a known issue](bugs/failovers-in-overload.md#the-failing-seeds). It was not traced again. | open |
| the fleet of `flood-of-calls` was normal after 550 to 700 ms, where 500 are allowed | 14680028331639456, 71232715973723040, 13166833506976032 | Not traced. The first two fail alike at 9f0c80d8. In the first, some 0.6 s into the flood, p99 rose to 150 ms for half a second. | open: `UntracedSeeds.*` |
| a lease of 600 ms outlived six failovers | 54496076559810701 | A read showed it as overdue, and [reads wait out the doubt](../docs/leases.md#overdue-leases). Why the doubt lasted was not traced. Forced on 1,454 seeds, that trial fails at 34 and 1017. All three fail without the new rule for short stalls too. | open: `UntracedSeeds.*` |

The two results that [the check of the promises](promise-check.md) had left untraced were [an evicted client's gang](bugs/an-evicted-gang-stayed-in-line.md) and [short stalls that earned no doubt](bugs/a-flapping-link.md#short-stalls-earned-almost-no-doubt).

## A state that seemed to differ

In both seeds a deposed leader had executed part of a branch that the next view dropped, and had given more of it to its executor.
Its new log was still shorter than that branch, so it kept the state for one timeout, in case the same stamps followed. Meanwhile its sync point passed the slot that it had executed, and the checker compared the two.

By reading, nothing uses such a state. Reads are not submitted, results are not sent, no snapshot begins, and `accept-loss` waits. Fingerprints are compared only under equal digests of the log.
The checker now passes over a replica that is out of step, and both seeds pass. `ViewChange.ADeposedLeaderDropsAState…` keeps the case.
