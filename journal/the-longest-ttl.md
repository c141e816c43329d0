# The longest TTL that a recovery waits out

**Problem.** A recovery grants nothing until every old holder has stopped believing, so it must know the longest TTL. It took the highest number that it could find: in the backup, on the disks,
in its configuration, and in a file beside the key. All four can be older than a raise of `max_ttl`. Two independent tests each gave a lease [two holders for 27 s](bugs/a-restore-that-missed-a-raise.md) that way.
Release 0.4.0 then trusted one record, `cluster.longest-ttl`, which no raise was meant to pass by. Four ways past it were found, and one gave two holders for 48 s.

**The rule.** A recovery that cannot prove the longest TTL grants nothing until `shorten-wait --longest-ttl`. Only [a founder](proof-of-a-first-start.md) proves anything: that there was no lease at all.
So `restore` and `accept-loss` always wait for the operator. The wait is a year, the highest `max_ttl` that any cluster accepts, so no format or logged result changed.

What the disks, the backup and the files know is still used twice. The command prints the highest `max_ttl` among them, and `shorten-wait` refuses a TTL below that of a lease which they hold.

## Why no record is proof

We set out to mend the record, and to trust it wherever nothing could have passed it by. That left no case.

| way past the record | could it be closed? |
|---|---|
| 0.4.0's `--record-is-gone`, given falsely, before or after the upgrade | New servers could refuse that command. But a leader of 0.4.0 takes it during a roll or after a roll-back, and a record does not say whether that has happened. |
| A backup is restored elsewhere, and that cluster raises `max_ttl`. Then the same backup is restored beside the record. | Only by forbidding such a cluster to raise its limit, for ever. It cannot reach the record, whose site may be cut off. |
| A raise is lost with its record, but a backup has it. | The same. |
| The record's machine is rolled back, which is a usual reason for `accept-loss`. | No. Its inode and birth time come back too. |

A disk that is verified is no proof either, since its replica [may have been removed first](bugs/raises-that-a-recovery-still-missed.md).

## Options

| option | verdict |
|---|---|
| A constant of ten minutes, which replicas enforce. | It closes every case with no operator. But users hold leases for hours, and disks and backups with longer ones would still need the word. |
| A ceiling that `init` fixes in the keys. | Start over with a higher one, restore the first cluster's backup, and the wait is short again. |
| Pass the first `max_ttl` only with `--forgo-older-backups`. | Built in 0b4e4329, and undone. Who loses everything before the next backup restores the one that is left. |
| One record that no raise can pass by. | Released in 8d013286. It saved the operator one command, beside the record only, and was wrong as above. |
| **Every recovery waits for the operator.** | Chosen. It was tried in 2f90c474, and declined then because scripts would stall. |

It deletes the record, its checksum of the machine and the inode, `--record-is-gone`, and five refusals. Any cluster can now raise `max_ttl`, from any machine.

## What it costs

- A script that runs `restore` or `accept-loss` where `init` ran needs one more command. Everywhere else it needed that already.
- The operator's word can be false. Away from the record it could before. `set-limit` now says to write the value down, and a raise still reaches every disk first, so that a recovery can name it.
- The commands of 0.4.0 still trust a record, which this release does not keep up. So a replica deletes the one beside its key when it starts, and so does a raise. One on a machine that does neither must be deleted by hand.

## Tests

`recoveries.py earlier-record` and `lost-raise` hold a lease of an hour through a recovery, beside a record that 0.4.0 made. With 0.4.0 each gets a second holder. With this release neither did, in 20 runs each.

A first version of the fixture gave `shorten-wait` whatever `tidelock limits` showed after any restore. In a script whose backup had missed a raise, that gave two holders for 28 s.
So a recovery script must not take that number from the recovered cluster. It has to be written down beforehand.
