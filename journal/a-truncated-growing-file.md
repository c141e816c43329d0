# The truncation of a growing file went unnoticed

**Found by:** an independent tester of the core.

**How it showed.** By reading, and then in a test. With no spare segment at hand, the journal takes a new file, which grows with each write. If another program cut off its end, the replica went on voting (D31).

**Cause.** Writes through io_uring did not record the size that they gave a file. And in any growing file, a snapshot too, the next write gave the size back before the check could look, and left a hole.

**Fix.** Every write records its end. A write that would reach the known end of its file first checks that the file is still that long.

**Tests.** `GrowingFile.*`.

**Cost.** One `fstat` for each write to a growing file. Prepared segments do not grow.

**Limit.** A truncation between that check and its write still leaves a hole that only the next start finds, like [bytes changed in place](../docs/guarantees.md#files-that-change-under-a-running-replica).
An independent tester of that fix hit it in 3 of 51 truncations, so it is a known issue: `GrowingFile.ThatIsTruncatedJustBefore…`.
Untried: `SEEK_HOLE` after each such write, which would condemn sound files where the filesystem stores zeros as holes; or `O_APPEND`, and a check of the size afterwards.
