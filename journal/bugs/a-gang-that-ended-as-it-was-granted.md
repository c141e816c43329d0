# A gang that ended as it was granted crashed every replica

**Found by:** two independent tests of 9f0c80d8, leases-1 and machine-2, with a fuzzer of the machine. The simulator had missed it.

**How it showed.** In doubt, a gang's turn came while its lease was overdue and had yielded, and somebody waited behind one of its members. Each leader in turn died of SIGSEGV, and again at each restart.
A revocation of an overdue lease did the same while its members were getting their tokens, outside any request. The only way out was `accept-loss`, which ends every lease.

**Cause.** Giving a member its token settles that name's wait queue. The waiter behind it then ends the overdue lease, and the member with it. `follow_holder` looked the new token up, and read through the null pointer.

**Fix.** `follow_holder` keeps a token, and looks up the member and the lease again after each settling. A request's work on its gang stops once the lease has gone, and the answer is `gone`.
Without that stop the work went on to free the gang's row, which the request still held. Every other call that settles a queue was read: each keeps only a live waiter, a lease whose deadline is ahead, or nothing.

**The rule is now checked.** A freed row stays allocated and reads as zeros, so the address sanitizer saw nothing short of a null pointer. Freed claims, gangs and names are now poisoned in that build (`containers/poison.h`).
So every unit test and the [fuzzer](../../tests/machine_fuzzer/README.md) fail there on any stale reference. A type that forbids one would have to check each access on the hot path.

**Rejected.**

| option | why not |
|---|---|
| Settle no queue for a member, as the reports proposed. | Settling also sets alarms and frees expired waiters' rows. So it changes fingerprints in logs that do not crash, and a new replica would diverge from 0.5.0's. |
| Settle once, after a member's last token. | The same: a row that is freed in between is the next token's position. |
| Refuse a gang to a lease that has yielded. | It changes answers, and machine-2's lease is sound when its gang is granted. |

**No other result changes.** `tests/machine_fuzzer/compare` ran the same logs through this machine and 0.5.0's own code, and compared every answer, every running fingerprint, and the whole state after every eighth slot.

| cluster version | logs of 2,500 batches | the same throughout | the same until 0.5.0 crashes | differ |
|---|---|---|---|---|
| 4 | 600 | 489 | 111 | 0 |
| 3 | 150 | 150 | 0 | 0 |
| 2 | 100 | 100 | 0 | 0 |

**A crash is now named.** No report of machine-2 named a request, and `status` showed only silent replicas. The crash line now has the gang's name and its principal, also outside a request.
A thread of the dying replica tells the sequencers the slot, and `status` says which replicas crashed there. A note in the data directory was rejected: only a restart reads it, and that dies again in milliseconds.

**Cost.** One idle thread in each replica. A replica whose machine crashes lives up to 250 ms longer if no sequencer answers. A sequencer of 0.5.0, or one that has restarted since, does not know of the crash.

**Wrong guesses.** Poisoning a whole name failed at once, since `NameOrder` reads a freed name to see that it has gone. The fuzzer's first stormy mix crashed 0.5.0 in only 2 seeds of 100, because most rivals ended the lease themselves.

**Tests.** `Overdue.AGangEndsAsItIsGranted…` and `RevokedOverdueGang.*` pin the three ways in. `operators.stuck_cluster` starts disks on which 0.5.0 had died three times, and finds all 80 leases; with 0.5.0 it gets no answer. `CrashingRequest.*` asks `status`, and `CrashReport.*` has the gang's name.
