# `revoke --waiters` left a gang in a long line

**Found by:** an independent test of the lease machine.

**How it showed.** With 600 live waiters in the line, the command exited 0 and a gang went on waiting (N28).

**Cause.** The command removes as many places as the line had. The service removed the longest silent first, so waiters that had joined again used up that count.

**Fix.** The service removes the oldest places first. So the commands of earlier releases are right too.
That applies from cluster version 3 on; see [the design](../causes-decide.md).

**Test.** `ClearingALongQueue.EndsAGangsWait…`.

**Cost.** A clearing that is interrupted may have removed live waiters and left dead ones.
