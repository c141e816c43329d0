# The longest TTL that a recovery waits out

**Problem.** A recovery grants nothing until every old holder has stopped believing, so it must know the longest TTL. It took the highest number that it could find: in the backup, on the disks,
in its configuration, and in a record beside the key. All four can be older than a raise of `max_ttl`. Two independent tests each gave a lease [two holders for 27 s](bugs/a-restore-that-missed-a-raise.md) that way.
A new cluster guessed too: [a founder](bugs/a-founder-that-started-late.md) took the word of an `init` up to a day old that nobody held a lease.

**The rule.** A recovery waits for the worst, unless what it reads cannot be stale. Only the operator's order to the running cluster, `shorten-wait`, cuts that wait.

| what it reads | why that cannot be stale |
|---|---|
| The cluster's one record, `cluster.longest-ttl` | A raise is written there first, and is refused anywhere else. Its checksum covers the machine's id, the folder, and the file's inode and birth time, so no copy counts. |
| A founder: "nothing has been granted under these keys" | It counts only if it starts within a minute of the keys, and no other set of disks can grant that soon. |

A backup, a disk, the configuration and `cluster.key.max-ttl-ms` can only lengthen a wait. The worst is a year, the highest `max_ttl` that any cluster accepts, so no format or logged result changed.

`init` in an earlier cluster's folder obeys the same rule, and a record appears only with new keys or as the last step of a `set-limit` that succeeded. [At first neither held](bugs/records-that-were-stray-or-unread.md).

At first a verified disk counted as proof too. [That was wrong](bugs/raises-that-a-recovery-still-missed.md).

## Options for the longest TTL

| option | verdict |
|---|---|
| Always write `cluster.key.max-ttl-ms`. | It helps only on the machine where `set-limit` ran. |
| `restore` refuses without that file. | One that is there can be stale. |
| Every recovery waits for the operator. | It is as safe, and simpler. But every recovery script would stall, even on the machine that has seen every raise. |
| Never pass the first `max_ttl`. | A cluster that needs longer leases would have to start over, and 0.3.0 has raised it already. |
| Pass it only with `--forgo-older-backups`. | Built in 0b4e4329, since it kept every recovery script working, and **undone**. A reviewer pointed out that nobody can keep that word: who loses everything before the next backup restores the one that is left, and is not warned. Nor did it protect a backup of 0.3.0. |
| **One record that no raise can pass by; the worst without it.** | Chosen. Its word, that the record is gone, is one that the operator can make true. |

A restore away from the record makes none. Otherwise its cluster could raise `max_ttl` unknown to the first record, beside which the same backup might be restored again. For that reason too, only a `restore` beside the record raises the limit.
A first version refused such a configuration. `OldBackup.IsRestored…` failed, as any restore into a fresh file would. Now it keeps the backup's `max_ttl`, and says so.

## Options for the first start

| option | why not |
|---|---|
| No founders: every new cluster waits, until `shorten-wait`. | It is the simplest, and `up` could give the order. But every script that runs `init --first`, starts the servers and calls `wait-healthy` would stall for 10 minutes. |
| `init` leaves a process behind that gives the order once. | Copies that serve in another network do not use it up, so the twin stays. That holds for any order which is given before the start and has no deadline. |
| The founder counts for `max_ttl`. | Copies can grant sooner, by `shorten-wait`. To hold that back for `max_ttl` would make it useless. |
| **The founder counts for a minute, which `shorten-wait` sits out.** | Chosen. |

## What is left

A false word, to `shorten-wait`, or by `--first` or `--record-is-gone`, and a predecessor with which a new cluster shares nothing. No server can check a word. But most of these have [a fix that was tried, and declined for its price](what-no-server-can-know.md#where-each-case-stands).
