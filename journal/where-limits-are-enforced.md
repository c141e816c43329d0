# Where a principal's rights and limits are enforced

These options were reasoned about, not measured against each other.

**Rights and counts are in the lease machine.** Checking rights at the sequencer would keep denied
calls out of the log, but it has no state, and a revocation would take effect at no definite slot. The
trap was retries: if a write is executed, its answer is lost, and the key is then revoked, "denied" for
the second copy would be a lie. So a write's denial is decided inside the at-most-once table and stored
like any result. A revoked key can still learn what became of its own writes, and a denied write stays
denied if the right is granted later.

**Rates are at the doors.** In the lease machine they would be exact, but a runaway's calls would have
been stamped, sent five times and synced before being refused. The sequencer learns the quotas by
listing the principals through the log, four times a second while there are calls, which needed no new
message. Until it has, it lets everything through, so that a failover at the peak refuses nobody.
[Deputies](separate-machines.md) do the same, so each allows the whole rate to its share of the clients.

A rate for each principal alone was the first plan, and does not do the job: 30,000 runners share one
principal, so one runaway would use up the rate of all of them. Each connection has a rate too, which
is checked first.

**Only the cluster key manages principals.** Making a key file needs it anyway, and an `admin` key
that could rewrite its own rights would make prefixes meaningless. It also means that no mistake with
principals can lock an operator out.
