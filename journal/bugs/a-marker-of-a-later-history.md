# A marker of a later history was ignored

**Found by:** an independent tester of [that fix](what-a-marker-still-knows.md).

**How it showed.** Three replicas accepted a loss and granted a lease. Two of them were emptied, with no reboot, and the third was rolled back to before the loss.
With the two that had missed it, the old history served again, and the lease got a second holder (B1, B15).

**Cause.** A marker was compared only with a log of its own history.

**Fix.** A marker also holds its log's latest session. Sessions are numbered from the date on which their history began. So a marker of another history refutes the best log if its session is higher.
Harmless markers refute nothing:

- One of an earlier history or set has a lower session, however long that history ran on.
- A history that has saved no session, such as an abandoned attempt, does not get into the marker.
- A replica stops citing another history once a view has verified its disk.
- A log with no session yet begins a history, which waits out the others.

**A sibling.** `status` compared markers with the longest log, and elections with the best. Beside a long unsaved tail the group waited, and `status` did not say to reboot no replica. Both now use `rank_of_log`.

**Tests.** `AcceptedLoss.TheMarkersOfEmptyDisksKeepTheOldHistory…` and `Diagnosing.ALongUncommittedTail…`. For the harmless cases: `AcceptedLoss.MarkersOfTheOldHistory…`, `AcceptedLoss.AMarkerOfALaterHistory…` and `Trust.AMarkerTellsOfNoHistory…`.

**Cost.** Up to 9 more bytes in a promise, and 18 in a report. An operator who goes back to an earlier history on purpose, and empties the later one's disks, needs a verified majority of the earlier one, or `accept-loss`.
A second set that never granted [stops the real disks too](a-marker-of-a-set-that-never-granted.md), which is an open bug.
