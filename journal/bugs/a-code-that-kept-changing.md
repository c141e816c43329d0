# `accept-loss` could not be confirmed

**Found by:** the test below, in the suite.

**How it showed.** `AcceptLoss.GoesOnWhenAQuorumOfDifferentCommittedLogsElectsNoLeader` failed in every build, once [copies](copies-that-voted-twice.md) were told apart.
The group could not go on, and `accept-loss` refused each code that it had just printed.

**Cause.** The code includes the date of each replica's last session, so that it is of no use in a later incident. In that state a leader now starts a view and opens a session,
finds no witness, and steps down, every second or two. None of those sessions is saved, but each changed the code.

**Fix.** For a replica whose last session is not saved, the code takes its sync point instead. So it still changes if a session is saved.

**Test.** That test, unchanged.
