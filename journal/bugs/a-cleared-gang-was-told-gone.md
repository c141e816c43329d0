# A gang whose queue was cleared was told that its lease was gone

**Found by:** an independent test (edge-t5).

**How it showed.** After `revoke --waiters`, `acquire-gang` failed as `gone` in every client, though the lease was current. A caller then abandons a live lease.

**Cause.** The machine answers gone for the wait, and the clients passed that on.

**Fix.** C++ and Go know that answer by its words, as they do the other causes that share a reason, and report `busy`. A new result was the first idea, but it would need version 5, and clients of 0.5.0 take a `Busy` as a reason to join again.

**Cost.** Those words are now part of the protocol.

**Tests.** `test_a_gang_whose_queue_is_cleared_is_busy_and_keeps_its_lease`, and its twin in Go.

## Still open: a gang's wait over HTTP outlasts `--max-wait`

Its places end at the quota, but the gateway joins again, as a library does. It cannot tell that lapse from the others, such as a silence or a missed offer, and it does not know the quota. The machine would have to say which it was.
`test_a_gangs_wait_ends_at_its_principals_max_wait` is expected to fail.
