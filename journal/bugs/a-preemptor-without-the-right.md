# A running preemptor kept its rank without the admin right

**Found by:** an independent test of gangs at cluster version 3. 3615f92 has it too.

**How it showed.** 6 s after `set-principal --drop`, a preemptor was granted ahead of an earlier waiter, against [scheduling.md](../../docs/scheduling.md).

**Cause.** [The patrol](a-dead-keys-reservation.md) only shortens its allowed silence. Polls and keep-alives needed just the right to hold, and ended that silence.

**Fix.** At cluster version 3 it takes the same right to keep a place as to get it. A keep-alive leaves such a place out, and its `Confirm` is denied.

**Test.** `Preemptors.WhoLoseTheRightAreSkippedThough…`.

**Cost.** A `Confirm` looks up its place once more. The preemption fails, and does not go on as a plain wait.
