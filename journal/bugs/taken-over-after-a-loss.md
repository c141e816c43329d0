# After an accepted loss, a holder is told `taken_over` (open)

**Found by:** an independent test (edge-t4).

**How it shows.** `accept-loss` rightly ends a lease, but its `trouble` says that somebody used its handle.

**Cause.** Every library takes a `gone` that comes in time for a takeover, and the machine's `gone` gives no cause.

**What a fix needs.** The machine could say that the token is from before the loss. But only the home lane knows the loss, and a result must not depend on the lane, so every lane needs it, behind a cluster version. A client cannot tell by itself: its identity is also evicted without a loss.

**Test.** `AfterALoss.AHolderIsNotToldThatItWasTakenOver` is expected to fail.
