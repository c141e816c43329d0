# The longest TTL that a recovery waits out

**Problem.** A recovery grants nothing until every old holder has stopped believing, so it must know the longest TTL. It took the highest number that it could find: in the backup, on the disks,
in its configuration, and in a record beside the key. All four can be older than a raise of `max_ttl`. Two independent tests each gave a lease [two holders for 27 s](bugs/a-restore-that-missed-a-raise.md) that way.
A new cluster guessed too: [a founder](bugs/a-founder-that-started-late.md) took the word of an `init` up to a day old that nobody held a lease.

**The rule.** What a backup, a disk or a key says about leases that may be held stays true for as long as a recovery can use it. Only an order to the running cluster, or the run of `init` that makes the keys, overrides it.

| who relies on what | what keeps it true |
|---|---|
| `restore`, on the backup's ceiling; `accept-loss`, on the disks'; a second set of disks, on the key's | `set-limit` refuses to pass the ceiling, unless the operator gives up all that is older. `restore` never passes its backup's. |
| A founder, on "nothing has been granted under these keys" | It counts only if it starts within a minute of the keys, and no other set of disks can grant that soon. |

The record beside the key and the configuration can still lengthen a wait, but no promise rests on them.

## Options for the ceiling

Only the last was built. The others were worked through on paper, against the commands that the documents give.

| option | why not |
|---|---|
| Always write the record. | That was done too, but it helps only on the machine where `set-limit` ran. |
| `restore` refuses without the record. | A record that is there can be stale. |
| `restore` refuses, or the new cluster grants nothing, until the operator states the longest TTL. | It is as safe. But it breaks every recovery script, though most clusters never raise `max_ttl`. `accept-loss` from unproven disks would need the same. And it asks, in a disaster, for a number that only the lost cluster knew. |
| Wait for the highest `max_ttl` that any cluster may have. | That is a year, so it is the row above. |
| Never pass the first `max_ttl`. | It needs nobody's word, but a cluster that needs longer leases would have to start over. |
| **Ask at the raise.** | Chosen. It breaks one rare command, at a calm moment, and every recovery script keeps working. |

What the choice cannot do: release 0.3.0's `set-limit` asked for nothing, so a backup from before such a raise is still wrong. So is one that the operator gave up, and uses all the same.

A first version had `restore` refuse a configuration with a higher `max_ttl` than the backup's. `OldBackup.IsRestored…` failed, as any restore into a fresh file would. Now it waits for the file's, keeps the backup's limit, and says so.

## Options for the first start

| option | why not |
|---|---|
| No founders: every new cluster waits, until `shorten-wait`. | It is the simplest, and `up` could give the order. But every script that runs `init --first`, starts the servers and calls `wait-healthy` would stall for 10 minutes. |
| `init` leaves a process behind that gives the order once. | Copies that serve in another network do not use it up, so the twin stays. That holds for any order which is given before the start and has no deadline. |
| The founder counts for `max_ttl`. | Copies can grant sooner, by `shorten-wait`. To hold that back for `max_ttl` would make it useless. |
| **The founder counts for a minute, which `shorten-wait` sits out.** | Chosen. |

## What no rule closes

A false word, to `shorten-wait` or by `--first`, and a predecessor with which a new cluster shares nothing. See [what no server can know](what-no-server-can-know.md#a-fourth-attempt).
