# A preemptor that joined the line again revoked again

**Who found it.** An independent test of the clients, at 3615f924.

**How it showed.** Two preemptors lined up, and the first was granted the name. When the second one's place ended, it revoked the first one's lease.

**Cause.** A preemptor joined again as an acquirer does, by sending its request anew.

**Fix.** A call has one effect, which only rises. A preemptor that names no victim sends `Preempt` only while that is none, and `Acquire` afterwards.

It then waited at the back of the line. So it now joins again with a `Preempt` whose victim is a token that no lease has. At cluster version 3 that reserves a place and revokes nobody. At version 2 it is `Busy`, and `Acquire` follows. A new operation would not have passed a frontend of 0.3.0.

**Cost.** One more round trip at version 2. The preemptor goes behind other preemptors, and a waiter can get in while it has no place.

**Tests.** `Successors.APreemptorThatJoinsTheQueueAgainRevokesNobody` and `…IsStillFirst`, and Go's tests of those names.
