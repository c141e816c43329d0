# How the departures from the paper are model-checked

**Problem.** The no-op pipeline, the choice of one log, the confirming round and the roster had only
been reasoned about. Two of the arguments need five replicas: with three, a candidate's own promise
hides the need for the confirming round. A model with message queues would not get that far.

**Tool.** Spin, because Debian ships it. TLA+ was not tried.

**What made it finish** (all figures from a busy machine).

| attempt | bounds | states |
|---|---|---|
| votes as stored logs, the leader deciding slot by slot | 3 replicas, 2 views, 3 slots | over 2,000,000, stopped |
| the leader decides its whole log at once, so a vote is one number | the same | 148,105 |
| restart, keeping every tally and vote | 3 replicas, 3 views | 5,391,530 |
| clearing what no rule can read again | the same | 709,564 |

From the start there were no channels, replicas were sorted after each step, and incarnations were
not numbered: a restart clears what candidates know of the process. That last is what lets faults
happen any number of times in a finite model.

Breadth-first search would give the shortest counterexamples, but Spin refuses it for models with
scratch variables outside the state. Iterative deepening does it for three replicas; for five it
had not finished after 100 s, so those stories are just the first found.

**What it found.** No hole in the design. Reading the code against the model found:

- A follower passes over no-ops below its sync point, which the model did not allow. It matters only
  after entries from a later view have been taken in. With that rule added, the model still holds.
- A leader took any longer log of a follower as a sign that its session had stamped. If that log had
  grown by a later view's snapshot, and the session was never saved, the replica would have ignored
  the stamps of the session that went on. A matter of progress, not safety; found by reading, and
  fixed without having been reproduced.
- An assumption that was written nowhere: a replica that was moved to another machine must not run
  on the old one again, whose marker still says that its disk is current.
  [Generations](generations.md) have since removed it.

**Generations** got a model of their own, with two machines that run at once. Written like `restart.pml`,
it was stopped after a minute at 2,600,000 states for only two views. Starting a view in one step and
leaving out the log brought three views down to thousands, but then `FormerMachineCounts` *held*: the old
machine only does harm through a write that comes after the view is upheld. The flaws had shown the model
to be too coarse. With one write put back they all fail, and faults had to be counted to fit in CI.
