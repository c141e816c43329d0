# The truncation of a growing file went unnoticed

**Found by:** an independent tester of the core.

**How it showed.** By reading, and then in a test. With no spare segment at hand, the journal takes a new file, which grows with each write. If another program cut off its end, the replica went on voting (D31).

**Cause.** Writes through io_uring did not record the size that they gave a file. And in any growing file, a snapshot too, the next write gave the size back before the check could look, and left a hole.

**Fix.** Every write records its end. A write that would reach the known end of its file first checks that the file is still that long.

**Tests.** `GrowingFile.*`.

**Cost.** One `fstat` for each write to a growing file. Prepared segments do not grow.

## A truncation between the check and its write

**Found by:** an independent tester of that fix, in 3 of 51 truncations.

**Cause.** No check before a write can see a truncation that follows it, and the write then gives the size back.

**Fix.** After such a write, the page just before it is read back, and must be as it was written. A truncation takes the end of a file, so if it took any earlier data, it took some of that page.
`SEEK_HOLE` would miss the loss of less than a block, and condemn filesystems that store zeros as holes. `O_APPEND` does not suit a journal that writes its last page again.

**Tests.** `GrowingFile.ThatIsTruncatedJustBefore…` and `…ThatLosesOneByte…`.

**Cost.** One read of a page for each write that reaches the end of its file. The journal's thread makes those writes, and not io_uring. Every write has up to two more pages checksummed.

**Limit.** A truncation at that very moment goes unnoticed if it takes only what the write puts back. The file then has all its bytes.

## A spare segment

The page that is read back shows nothing if it held only zeros, as in a spare segment that is being filled. Nothing was lost, but the hole made the first syncs in that file slower.

| option | verdict |
|---|---|
| A last byte of 1 in each piece | It passed, and was taken out again: the tests that damage a journal find its end by the zeros. |
| Give the file its full size first | By reasoning: a crash would then leave a sparse file that looks finished, which is the same harm, and more likely. |
| **Append the zeros** | Chosen. |

**Fix.** A write of only zeros that begins at the known end of its file has `O_APPEND`. So it cannot give a truncated file its size back, and a check of the size afterwards fails. An appended write overwrites nothing, and no stored byte changes.
A truncation to an odd length makes a direct append fail, so the fallback to the page cache keeps `O_APPEND`. NFS refuses that flag beside `O_DIRECT`, and there the write is as it was. That was not run.

**Tests.** `SpareSegment.*` truncates inside the call of `pwrite`. It replaces `GrowingFile.ThatIsASpareSegment…`, which punched the hole that such a truncation no longer leaves.

**Cost.** One more `fstat` for each piece of a spare segment.
