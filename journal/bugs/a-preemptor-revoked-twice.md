# A preemptor that joined the line again revoked again

**Who found it.** An independent test of the clients, at 3615f924.

**How it showed.** Two preemptors lined up, and the first was granted the name. When the second one's place ended, it revoked the first one's lease.

**Cause.** A preemptor joined again as an acquirer does, by sending its request anew.

**Fix.** A call has one effect, which only rises. A preemptor that names no victim sends `Preempt` only while that is none, and `Acquire` afterwards.

**Cost.** It then waits at the back of the line. To stay first takes a new logged request, so `Successors.APreemptorThatJoinsTheLineAgainIsStillFirst` is expected to fail.

**Tests.** `Successors.APreemptorThatJoinsTheLineAgainRevokesNobody`, and Go's test of that name.
