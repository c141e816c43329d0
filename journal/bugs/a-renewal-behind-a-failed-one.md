# A renewal behind one that failed

**How it showed.** On [separate machines](../a-million-on-separate-machines.md), each of two power cuts at 350,000 requests a second lost one live lease (P7c).
The first run left only a count, so the bench now prints a lost lease's last operations. In the second, at `422eb66c`, the service was down for 8.8 s:

| time, s | what happened to a lease with a TTL of 21.297 s |
|---|---|
| 5.005 | An urgent renewal left. The lease had 3.9 s to go, so it would last until about 17.7 s. |
| 14.669 | That renewal had timed out, and was now resolved as not executed. |
| 18.187 | The next renewal left the client, and found the lease gone. |

**The cause.** A renewal that is asked for while another is out falls due a sixth of the TTL later. Counting back from 18.187 s gives 14.637 s,
which is 32 ms before the first renewal ended. So the second was ordinary, and waited behind the outage's backlog. The rule assumed that the first renewal would keep the lease.
`2b3d9dc` has the same rule. Leases that the library renews were not affected, since their renewals are always urgent.
We first suspected the starved proxies and the late load generator. We cannot show that the first run's loss had this cause too.

**The fix.** When an urgent renewal fails, a later renewal of its lease falls due at once. The C++ and Go clients both have the rule.
The Go client finds a waiting renewal only if it asks for the same TTL as the one that failed.

[Another cause](../a-million-on-separate-machines.md#leases-that-are-lost-after-an-outage-one-cause-is-open) of lost leases is still open.

**The tests** are `FailedRenewal.*` and `TestALaterRenewalFallsDueWhenTheUrgentOneFails`.
