# A record of the longest TTL that was stray, and one that was unread

**Found by** an independent test of the operator's tools.

**How it showed.** A `set-limit --record-is-gone` was refused with "nothing was changed", and another operator later made the raise. A restore on the first machine gave a lease two holders for 75 s.
Starting over in the folder of `init`, after a raise elsewhere, gave two holders for 81 s, even with the true record in that folder.

**Cause.** `set-limit` made [the record](../the-longest-ttl.md) before its checks, and so made the second operator's word false unknown to anybody.
`init` had been left out of the rule: it trusted `cluster.key.max-ttl-ms`, which can be stale, and erased the record unread.

**Fix.** A new record is the command's last step. Until then the cluster has none, which is safe, since every recovery then waits for the operator.
Every successor, `init` too, takes its wait from the record, and without one needs the operator's word. New keys in a folder either join its record or erase it. We held that `init` could then not be misled by the record of a cluster before the last, which was [wrong](starting-over-on-a-replicas-machine.md).

**What it does not close.** A false `--record-is-gone`, a raise by the command of 0.3.0, and a machine that is rolled back still pass the record by.
We considered logging that a record exists. But the cluster sees the same whether that machine is destroyed or only switched off, and the backup that is restored there is older than any such entry.
That machine has the same files whether or not a raise followed. Only a recovery that never trusts a record closes this, and that would rest on a TTL that the operator remembers.

**Cost.** To start over in the folder of a cluster from 0.3.0 that has no record there, the operator must delete `cluster.key.max-ttl-ms`. A restore beside another cluster's record erases that.

**Test.** In `tests/faults`: `recoveries.py refused-raise`, `start-over` and `start-over-beside-record`.

## What a test of that fix found

| how it showed | cause | fix | test |
|---|---|---|---|
| `init` in the folder where the raise had made the record gave two holders for 82 s. A restore there by 0.3.0 missed the raise too. | With the record made last, `cluster.key.max-ttl-ms` was no longer written. `init` took its absence for the operator's word. | That file is written before every raise and every new record. It can only lengthen a wait. | `recoveries.py start-over-at-the-desk` |
| After a refused `up`, following its advice did not help. | It had written the configuration, so the next run made no keys. | It refuses first. | the same |
| A record that was made during a recovery's wait let an `init` there wait too briefly. | It had only the log's TTL, which lacks a lost raise. | No record is made until the wait is over. | `recoveries.py record-during-the-wait` |
