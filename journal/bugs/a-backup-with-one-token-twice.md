# `check-backup` passed two rows with one token

**Found by:** [a review of the staged core](review-of-the-staged-core.md), by reading.

**How it showed.** A snapshot that no replica would load counted as whole, if the file's checksum was right (N61). `restore` uses no such row.

**Cause.** The check streams the rows and builds no index, and only the index noticed.

**Fix.** It keeps the tokens, and sorts them at the end.

**Cost.** `backup`, `check-backup` and `restore` take 8 more bytes of memory for each lease. The time was not measured.

**Test.** `LargeState.ASkimRefusesTwoRowsWithOneToken`.
