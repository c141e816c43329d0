# A Python hand-off was overtaken, or never began

**Found by:** an independent test of the clients at 3615f92.

**How it showed.** One thread called `hand_off()`, and another's `with` block saw the lease end and released it first: 26 times in 3,059. The successor's `adopt` got `gone` (O7).
And a task that gathered the hand-offs of its three blocks' leases ran only the first.

**Cause.** Each way to give a lease up had its own code, and only `transfer` had both guards: it announced itself before it ended the belief, and it gave its sibling tasks a turn before it stopped the block.

**Fix.** In each client, `release`, `transfer` and `hand_off` share one path, `_dispose`.

**Test.** `test_giving_up.py`, which fails without the fix for `release` too.

**Cost.** Another task's `release` or `hand_off` ends the belief, and is sent, one turn of the loop later.
