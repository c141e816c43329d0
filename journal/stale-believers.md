# Four small ways to a stale belief

Each was reproduced with real processes. None needed a change to replication.

**A fork into a new PID namespace.** The C++ and Python clients noticed a fork by comparing process ids. A runner that is
process 1 of its container, and starts a job in a new PID namespace, has a child with the same id. That child stayed `safe()`
for 29.7 s while another client held the name. They now read a page with `MADV_WIPEONFORK`. We did not choose `pthread_atfork`,
because a raw `clone` skips it, and sandboxes use that. On a kernel without the flag the client refuses to start: falling back on
the process id would bring the bug back unannounced.

**A stalled log.** `campaign` and `--hold` printed "lapsed" and then exited, so with a full pipe the old leader still ran 5 s
into the next term. The client's callback thread, which never writes, now exits too: at once if the output is full, and otherwise
after 100 ms, for a file system that hangs. Exiting at once in every case would usually lose the last line.

**`safe_for_ms`.** `acquire` and `renew` printed it, and then waited up to a second for the answer to their Goodbye. A script
that read it at the command's exit had 0.95 s left at the next grant. The commands now close first, and work the figure out afterwards.
Not waiting for the Goodbye would also do, but each lost one would leave an identity in the table for five minutes.

**An identity lost to a rotation.** The service evicts an identity 10 s after its key goes out of force. A holder with a long TTL
wrote nothing in that time, got a new identity, and could take both places of a semaphore. All three clients now send a keepalive
after a change of key. The service could instead have spared identities that hold leases, but a thief's would then stay too.

## A second rotation

Only the previous key has grace, so running `rotate-principal` twice ended every lease of the principal, and exited 0. The state
machine now refuses that, so two operators cannot race past the check. Keeping a grace for each of several old keys would have
made the repeat harmless, but would leave a growing list of keys in force. `write-principal-key` serves the usual reason for
repeating the command, a lost file.
