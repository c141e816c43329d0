# An evicted client never gave back what an unknown call had won

**Found by:** a review of the promises, from reading.

**How it showed.** A client was cut off between an acquire and its answer, for longer than `client_idle`. The name stayed taken until its TTL ended (D12).

**Cause.** A client learns the token of such a grant by `Resolve`, and eviction drops the stored result.

**Fix.** The client still has the name and the secret. It reads the name's newer holders, and releases each token with that secret, which works only for its own. C++ and Go both do so.

**Still open.** The first version did the same for a waiter's `Confirm`. That is unsafe: a place can outlive its client's identity, and a later `Confirm` wins a lease with the same secret, which would be released while it is believed. `Leftovers.ATurnThatAnEvictedWaiterWon…` is expected to fail.

**Cost.** Two reads for each such name, and a release for each newer holder. An acquire that won only a place needs none, since the place lapses.

**Tests.** `Leftovers.WhatAnUnknownCallWon…`, and Go's test of that name; `Leftovers.AnEvictedClientGivesBack…`.
