# The bench's zeros had to be able to fail

**Problem.** A server that swallowed every renewal lost all its leases, and the bench reported none lost and exited with 0.
The checker calls a lease lost only if some answer shows it gone, and with a million names nobody asked. The planted test had
passed because it cut the names to 50. `beliefs_lapsed` watches `auto_renew` holders, and nine workloads had none.

**Decision.** After the run, each worker reads the names whose last renewal failed. The reads are ordinary records, so the
checker is unchanged. The result says how many holders were watched, and the workloads with faults have some.

| option | why not, or why |
|---|---|
| count each failed renewal whose TTL has passed | lease time stops in an outage, so the lease may rightly be held |
| read every name that was ever granted | hundreds of thousands of reads, of which only these can change the count |
| read on the holder's own connection | it may be full of the renewals that get no answer |
| **read the names in doubt, on the preloader's idle connection** | a healthy run reads only those with a renewal in flight |

We reasoned about the first three and did not build them.

A lapse fails a run unless the workload has an outage. The bench derives that from the faults. A key in the file could
excuse a workload that has no outage.

**Found on the way.**

- A renewal that never left its client had no record, so its lease could not count as lost. It now has one.
- The recorder counted renewals begun against requests sent. Renewals that share a request left the count too high, and every
  later renewal of that lease seemed to have begun when the one before it was sent. That could count a lease as lost wrongly.
- `recovery_ms` ran to the next fault, whose victims fell due in the window before it. Leaving that window out always would
  hide a relapse, so it is left out only if it ends within 20 ms of the fault.

**Still unseen.** A lease that was lost with no witness before its holder was killed, and one whose release was never answered.
Both show in `beliefs_lapsed` if they renew automatically.

## Two false alarms after flow control was rewritten

**A release can wait for seconds.** A power cut on separate machines gave 2,679 lost leases. In 2,677 of them, one renewal had
failed in the outage, the holder had then called release and renewed no more, and the release waited 3 to 15 s and found the
lease gone. The checker knew only when a release was sent. A grant's record now has the time of the call, so it is there even if
the release never leaves the client.

| a lease is not lost if release was called... | why not, or why |
|---|---|
| before the lease was seen gone | it excuses every lease whose loss only the release reveals |
| before its deadline in real time | the outage keeps the lease alive past that deadline |
| before its deadline on the progress clock | that clock also stops while lease time runs, and it would excuse a service that expires leases in an outage |
| **either of the last two, the second only if the lease was not seen gone until half of its remaining time had passed** | a release that is answered promptly counts as it did before |

**Lease time can run slowly while calls complete.** With the servers starved of CPU, `flood` reported 4,071 `late_expiry` for leases that
[rule 5](../docs/internals/frontends.md#the-six-rules) kept on purpose. The progress clock ran whenever any one operation was prompt. It now also stops
while due renewals are late. A renewal is due if it is automatic, or if it is a lease's only one after a sixth of the TTL, so workloads without
`auto_renew` give evidence too.

| evidence | why not, or why |
|---|---|
| the sequencer's `slows_lease_time` | a service that is wrong would excuse itself |
| the latency of all calls | a burst would excuse late expiry, although due renewals overtake it |
| the late share of the due renewals that are outstanding | a prompt one is outstanding for a millisecond, so a few lost datagrams would be the majority |
| the late share of those that begin | a holder that waits begins no other, so a long failure of most frontends would look healthy |
| those that have waited over 150 ms, against those served sooner in the last 200 ms | our first choice, but it also held if a sixth of the holders got no answer, and so hid a lease that lasted 8 s too long |
| **the holders that wait over 150 ms, against the holders that are served sooner** | a renewal of the last 200 ms stands for five holders, and an older one that still waits for one. It holds if two thirds take 320 ms or 5 s, and not if a third take 5 s |

We reasoned about the other rejected options in both tables and did not build them. The rule holds once 36 to 55% of the holders are late,
depending on how long they wait. The clock stays stopped for 300 ms more,
because a frontend reports a slow turn for that long. A killed client's renewal is no evidence, but a paused client's is.

We checked eight runs of a smaller `flood` with no excuse for late renewals and with our first choice, with the sequencers held to one or two cores of a busy machine. Only the last three had dead holders.
One of those gave 7 `late_expiry` without the excuse and none with it. The others gave none either way.

**Not excused.** Lease time also runs slowly for up to 30 s while a restarted sequencer has heard no proxy, or while most proxies are
silent. The bench excuses the second only if its own faults are the cause. Otherwise, if clients are unserved meanwhile, the clock stops. If all that call are served, no client has
evidence, and waiters really are kept waiting, so the bench reports it. The same goes for a frontend that is behind with its socket and yet
serves due renewals within 150 ms.
