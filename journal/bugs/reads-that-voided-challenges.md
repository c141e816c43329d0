# Reads voided operators' challenges

**Found by** an independent test of the operator's tools (tools-t1).

**How it showed.** With `failure_timeout = "1s"` and one idle spare, `status` called a running controller silent. `wait-healthy` did not return, and `rotate-cluster-key` exited 3 (D27).

**Cause.** An order that can change something voids a server's challenges. `ReplayGuard` listed two reads, and took every other order for a change, so each read that was added later became one.
A spare sends `ReadMembers` every 250 ms. A controller that probed more slowly never had a valid challenge, and its visits were not noted.

**Fix.** `ReplayGuard::can_change_something` lists every order, and has no default. A new order does not compile until it is classified.
`ReadTail` moves a cursor, but a repeat gives the same bytes, so it is a read. `ReadAddresses` is a change in spite of its name.

**Cost.** A copy of a read can be answered for up to 5 s, as that of an `Inquire` could. The answer is sealed.

**Test.** `ReplayGuardTest.ReadsLeaveAnotherOperatorsChallengeGood`.
