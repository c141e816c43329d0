# A waiter that hears no answers loses its place

**Found by:** an independent tester of that fix.

**How it shows.** Since [a turn is kept through an outage](turn-given-back-after-an-outage.md), a waiter whose answers are all lost for over 30 s goes to the back of the
line, though its requests arrive (P8c).

**Cause.** It resolves one `Confirm` for as long as its wait lasts, and only a `Confirm` counts as hearing from a place. Before, a new one left every 10 s.

**Still open.** No fix has been built. We keep the change, since the old bug was worse: any outage of over 10 s could cost the first waiter its turn.
There are two ways, and each changes all three libraries.
- A `Resolve` could keep the place. It must be a new call each time, since a frontend answers copies itself. It must not make the waiter active,
  or two deaf waiters could be called in turn for ever.
- The waiter could send a new `Confirm` while it resolves the old one. Then either may carry the grant.

**Test.** `Waiting.AWaiterThatHearsNoAnswersKeepsItsPlace`, which is expected to fail.
