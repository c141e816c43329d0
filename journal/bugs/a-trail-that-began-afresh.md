# After a full disk, the trail lost changes and marked no gap

**Who found it.** An independent test of the operator's tools, at 3615f924.

**How it showed.** The trail's disk filled, and a supervisor restarted `tidelock audit` in vain. The operator archived every file but the newest, as the manual allows. The next start missed 104 grants, and repeated two actions.

**Cause.** A file got its name before its first mark was written. So the newest file was empty, and the recorder took the directory for a new one.

**Fix.** The recorder writes and syncs the mark in a draft, and then renames that. It costs one more sync for each file.

**Test.** `Trail.GoesOnFromItsNewestFileThoughAStartFoundTheDiskFull`.
