# The bench counted a late watcher as one that had skipped a change

**Found by** an independent test (`measured.md` of the review of 9f0c80d8). In `region-sockets`, which overloads one machine, the bench reported 70,000 to 204,000 `missed_change`, for 0.4.0 and 0.5.0 alike.
A skip is a wrong answer, and lateness is not, so the count had to be traced.

**Cause.** The checker counted every change that a watcher had not heard when the run ended.

**Fix.** A missing change is a skip only if a watcher got past it, which the checker decides from the clients' records and not from the servers' revisions:

- a watcher of the same prefix was told of a change whose call was sent after the missing one was answered; or
- a watcher was told, after the run, that no change was left.

Any other missing change counts in `changes_untold`. That still fails the run, so nothing passes that failed before.
Two watchers of one prefix that hear different changes were, and are, a `wrong_change`.

**What the count was.** A shortened `region-sockets` (12 s, 500,000 preloaded leases) at 330c16d1 completed 54% of its calls. It had **no skip, and 31,171 changes untold.**
Our guess was that the watchers were merely slow. In fact none was still reading when the bench gave up: 14,237 of the 20,000 had fallen behind the servers' history, and had been told so, as the manual promises.

**An option that fails.** Tokens cannot order the changes, because a release has the token of its grant.

**Test:** `WatchersOfTwoTopics.*`.
