# Two raises of `max_ttl` that a recovery still missed, and one that was refused

**Found by** an independent test of [the record of the longest TTL](../the-longest-ttl.md).

**How it showed.** A replica was removed, `max_ttl` was raised, and only the removed disk survived: two holders for 75 s.
A cluster that was restored elsewhere raised it with a true `--record-is-gone`, and the same backup was then restored beside the first record: two holders for 77 s. Where the key's folder was read-only, no raise was possible.

**Cause.** A verified disk counted as proof, though only members record a raise. The flag's word spoke only of the present cluster. The flag always wrote a record.

**Fix.** No disk is proof, since none knows whether it was removed after it stopped. The word covers the records of the clusters before a restored one, the refusal says so, and each recovery prints the TTL that it assumes.
In a read-only folder the raise goes ahead on that word with no record, which leaves every recovery waiting for the operator.

The second case is now a false word, and is not prevented. The first machine sees the same files whether or not the backup was restored elsewhere, and needs a long wait in one case and a short one in the other.

**Cost.** Away from the record, `accept-loss` always needs `shorten-wait`.

**Test.** In `tests/faults`: `recoveries.py removed-disk` and `read-only`. `edited-after-init` tried a suspicion, that a `max_ttl` edited before the first start passes the record by. It does, but every backup then has that value.
