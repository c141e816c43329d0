# One host's hellos kept its key's new clients waiting

**Found by:** the design of [appointments](../overload-ends-by-itself.md#hellos), which named this as its price.

**How it showed.** A runner that flooded hellos took every welcome and booked every appointment, so other hosts with its key were told to wait for 8 s at a time (P5b).

**Cause.** Welcomes were divided among principals, and not among a principal's hosts.

**Fix.** A host that has had over eight welcomes, or more than one a second, finds each limit as it was 100 ms ago. So the newest turns go only to other hosts, which then need no appointment. No rate has changed.

**Cost.** One hash for each hello with a good cookie. One host's burst at a frontend is 1,000 welcomes, and not 2,000. One host in 1,024 shares the flooder's counter, at that frontend alone. Clients at the flooder's own address gain nothing, since nothing tells them from it.

**Test.** `Handshakes.AHostThatFloods…`, on the real gate and accounts. On a running cluster, one host kept a principal with `--rate 1000` over its welcomes. Of 30 other hosts, 1 was welcomed at its first try before the fix, and 30 after it.

**Not chosen.** A calendar for each host: a fleet of many hosts would then all come back at once.
