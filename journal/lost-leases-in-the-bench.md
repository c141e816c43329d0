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
