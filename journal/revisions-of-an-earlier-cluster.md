# A new cluster takes an old one's revision for its own (open)

**How it shows.** A cluster that was made with `--first`, or by `up`, counts revisions from 1. If it replaces another such cluster, a watcher that resumes
after the old revision 2 is given the new changes from 3 on. It never hears that the first two were skipped, or that the old leases are gone. That breaks D62 and D18.

**Cause.** Revisions move up to the date only in a cluster that waits out a predecessor. `--first` says that no old lease is held, not that no old watcher exists.

**The cure** is to begin the history at the first session's date, in `LeaseMachine::resume_above`, and to take revision 0 for the beginning. That changes what every simulated seed does.

**Test.** `Successor.TakesNoRevisionOfAnEarlierCluster…`, which is expected to fail.
