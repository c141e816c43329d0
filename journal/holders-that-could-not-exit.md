# `campaign` and `--hold` could not exit

**How it showed.** One partition cut off both Tidelock and the filesystem with the leader's log. Five seconds into the next term the old
leader had not exited, so a script that waited for it went on leading.

**Cause.** `_Exit` cannot end a thread that is stuck in a write, or skip the flush when a file is closed.

**Fix.** A holder has no file open. Before it asks for the lease it forks two [scribes](../src/cli/leases/scribes.h), one for each stream,
which keep the files and do the writing. With one scribe, a stalled stderr would keep a pipe on stdout from ending. The holder's writes
never block, so the thread that learns of the lapse prints it and exits. It no longer gives the main thread 100 ms, which was
more than the margin of any TTL under 10 s.

An interrupted holder also waited for its release for up to twice `--timeout`, well past the end of its lease. It now exits 4 at that end.

**Tests.** `faults/hold_stalled_log.py`, and `holders_test.py` for the release.

**Cost.** Two more processes for each holder. Its last line may be written just after its exit. If a line cannot be written, or some hundreds
are waiting, it exits 4 and leaves its lease to expire.

**Found later.** Closing the holder's files broke `--key /dev/stdin` and `/dev/fd/3`. Each is now replaced by an `O_PATH` descriptor, which
still names the file, and has nothing to flush (`holders_test.py`).

## Still open

The client follows its key file on a thread of its own. If that is inside a request that a FUSE daemon has taken and does not answer, the
process cannot be reaped, though its last line is printed and its output ends. `faults/hold_stalled_log.py key` is expected to fail.
Untried: let a child follow the file, and pass each key over a socket. The client would need a way to be given a key other than by a path.
