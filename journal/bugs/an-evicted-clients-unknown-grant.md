# An evicted client never gave back what an unknown call had won

**Found by:** a review of the promises, from reading.

**How it showed.** A client was cut off between an acquire and its answer, for longer than `client_idle`. The name stayed taken until its TTL ended (D12).

**Cause.** A client learns the token of such a grant by `Resolve`, and eviction drops the stored result.

**Fix.** The client still has the name and the secret. It reads the name's newer holders, and releases each token with that secret, which works only for its own. C++ and Go both do so.

**A waiter's turn.** The first version did the same for a waiter's `Confirm`. That is unsafe: a place can outlive its client's identity, and a later `Confirm` wins a lease with the same secret, which would be released while it is believed. So a waiter now does it only when it leaves a place for good, if a `Confirm` of that place ended as unknown and none was granted.
Before that fix, a wait that outlasted the eviction also stood in line behind its own lease.

**A refused read.** An independent test of the core found that C++ and Python gave up if the read for the holders ended as not executed: behind a backlog, or with a registration that a quota refused.
The read is now repeated a second later. Go repeats a read that timed out, and a refused registration ends none of its reads. `Leftovers.WhatAnUnknownCallWonIsGivenBackThoughTheEvicted…` failed before that fix.

**Cost.** Two reads for each such name, and a release for each newer holder. An acquire that won only a place needs none, since the place lapses.

**Tests.** `Leftovers.WhatAnUnknownCallWon…`, and Go's test of that name; `Leftovers.AnEvictedClientGivesBack…`; `Leftovers.AnOfferThatAnEvictedWaiterWon…`, also in Go; `Leftovers.AnEvictedWaiterDoesNotWait…`.
