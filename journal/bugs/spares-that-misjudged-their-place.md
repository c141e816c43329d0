# Spares misjudged whether they were members

**Found by** independent tests of the operator's tools.

**How it showed.** An idle spare started before the servers, with a file that still listed its address as a replica. It ran as that removed replica, filled its directory, and was no spare from then on (D23, M4).
And a spare whose replica had been removed while it was down ran on for ever, where any other removed server exits (M4).

**Cause.** A spare took its file's word while no server answered, and did not compare its disk's members with the present ones.

**Fix.** A spare with no data takes a place only once a replica with a log confirms it. A spare with data exits if the member that it joined as has left the group.

At first a disk that counted as lost confirmed nothing, though it may have a log. An independent test showed that emptied spares then never started, so `accept-loss` lacked its majority. Any log now counts (`spares.py beside-a-lost-disk`).

**Cost.** An emptied spare that is a member starts its replica only once another replica runs.

**Test.** `spares.py starts-first` and `spares.py removed`.
