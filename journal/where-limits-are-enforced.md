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
that could rewrite its own rights would make prefixes meaningless. We thought that this alone kept an
operator from being locked out, but an operator must register too, and one key could fill the table of clients.
So the cluster key has a reserve beyond that table's limit.

**A retired key's leftovers end without a search for them.** Finding a principal's rows at its revocation would
take one request seconds, or cost every row a link. Instead its waiters lapse because they cannot poll, its writes
no longer extend a client's deadline, and the patrol that already visits each client cuts that deadline to 10 s.
Evicting at once would cost honest clients their stored results in the moment before they read the new key.

**A TTL above the principal's is denied, but a wait is cut short.** The libraries ask for the cluster's longest wait
when the caller gives none, and join again when a place ends. A shorter TTL than was asked for would surprise a
caller that renews by hand, and a shorter renewal would make the libraries renew in a tight loop.
