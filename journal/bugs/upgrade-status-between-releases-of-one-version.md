# `upgrade status` called a half-done upgrade finalized

**Found by:** a developer, while writing the first trial between two releases of one cluster version.

**How it showed.** With servers of 0.3.0 still running, the next release's `upgrade status` would say "finalized: no server can go back", and `upgrade finalize` would exit 0. Neither was true, and a script that ends with `finalize` would miss a sequencer that was never restarted.

**Cause.** A server counted as old only if it lacked the latest cluster version.

**The fix.** A server is also old if its release is earlier than the command's. While one serves, the stage is `rolling`, and `finalize` is refused and names it.

**The cost.** This release's `finalize` no longer raises a cluster from version 1 while some server runs 0.3.0. On a finalized cluster it waits 2 s for a silent server, and then succeeds as before.

**The test** is the trial `upgrade_under_schedulers`.
