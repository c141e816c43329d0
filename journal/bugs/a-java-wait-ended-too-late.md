# A Java wait of ten minutes ended as `too_late` after 15 s

**Found by:** an independent test of the Java client.

**How it showed.** A waiter was cut off from its gateway for 12 s, and its turn came meanwhile. Its `acquire` then threw, though the name was free (N17).

**Cause.** The retry got the recorded grant, which had expired. The client took that as the end of the call.

**Fix.** An `acquire` gives back a grant that comes too late, and joins the line again while its wait lasts. A preemption does not, since it would revoke another holder.

**Test.** `ClientTest.aWaitWhoseGrantCameTooLateJoinsTheLineAgain`.

**Cost.** A waiter that never hears in time takes and gives back the name until its wait ends.
