# `preempt` said that nothing was done after it had revoked the holder

**Who found it.** An independent test of the clients, at 3615f924.

**How it showed.** An outage delayed the grant. The command exited 3 with `too_late`, though the victim had lost its lease.

**Cause.** The libraries chose `too_late` before they asked whether a step had taken effect, and they did not note a step that was granted at once. The command corrected that only for `redeem` and `adopt`.

**Fix.** The call's effect replaces those flags, in C++, Go and the command. Once it is done, the failure is `unknown`.

**Cost.** A program that caught `too_late` from these three calls gets `unknown`.

**Tests.** `Successors.APreemptionWhoseGrantCameTooLateHasHadItsEffect` and `TestARedemptionThatCameTooLateIsUnknown`.
