# One best log, not a merge

**Problem.** The paper's new leader merges the logs of a majority: a no-op wins, then a request. So
every promise carries a log suffix. At 250,000 operations a second, the 20 to 80 ms that it takes to
notice a dead leader leave 0.3 to 1.4 MB unsynced on every follower. That needs a reliable stream, at
the worst moment, from three senders.

**Options** (all reasoned about; only the last was built).

1. Send the suffixes over TCP. A second transport to seal, to simulate and to inject faults into.
2. Send only a bitmap of no-ops, since a stamp is the same everywhere. It fits a datagram only if
   the unsynced suffix has a hard bound, and repeated failed session changes each add a slot to it.
3. Make followers learn a view's no-ops in order. Then the log with the latest no-op has them all,
   and among those the longest has every saved request. A promise is a few dozen bytes: last normal
   view, last no-op, end and digest.

**Choice.** The third. It agrees with the paper's merge on every saved slot. The candidate, and then
each follower, fetches what it lacks with one mechanism (`Adoption`), usually nothing or a few slots.
The price is that a follower cannot use no-op 9 until it has no-op 5, which the leader's cumulative
`GapCommit` makes rare. `spec/` checks the argument, and breaks it if the order or the rank is dropped.

**Two smaller departures.** A slot is a whole stamped datagram, not one request, since loss strikes
datagrams. And the session is a property of a view's log, not a part of its name: a session exists
exactly when its entry is saved, so there is no view whose log still lacks its session's entry.
