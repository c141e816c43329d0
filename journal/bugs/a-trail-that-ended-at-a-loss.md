# `tidelock audit` exited at `accept-loss`

**Who found it.** An independent test of the operator's tools, at 3615f924.

**How it showed.** The recorder exited 2 after an accepted loss, so the trail had neither the gap nor any later change.

**Cause.** `accept-loss` suspends every key until the operator confirms it, and the recorder took any refusal as final.

**Fix.** Once it has announced that it is recording, it sits out every refusal, and says why on standard error. So a recorder whose key is revoked for good no longer exits.

A later independent test found that a recorder still exited if the same power cut had restarted it, since that process had announced nothing yet. A refusal is now final only if the directory had no trail.

**Tests.** `test_the_recorder_sits_out_a_refusal_of_its_key`, `test_a_restarted_recorder_sits_out…`.
