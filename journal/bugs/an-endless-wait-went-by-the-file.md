# An endless wait went by the client's file

**Found by:** a review of the design.

**How it showed.** After `set-limit` had raised `max_wait`, a waiter with no deadline still went to the back of the line after the `max_wait` of its own file.

**Cause.** C++ and Go asked for the file's wait, since cluster version 1 refuses a longer one. Later versions cut it short instead.

**Fix.** They ask for the longest wait that any cluster allows, and go by the file only if that is refused.

**Tests.** `EndlessWait.*`, `TestAnEndlessWaitKeepsItsPlaceBeyondTheMaxWaitOfItsFile`.

**Cost.** At cluster version 1, an endless wait takes one more round trip.
