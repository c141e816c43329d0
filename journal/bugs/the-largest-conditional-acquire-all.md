# The largest `acquire_all` is refused if it has a condition (open)

**Found by:** a review of the promises, from reading.

**How it shows.** An `acquire_all` with 700 bytes of names, a value of 256 and a condition is refused as invalid (N29). Nothing changes.

**Cause.** A request must fit 1,200 bytes. Those names and that value, with a condition's name of 255, are 1,211 before any secret or framing.

**Why it is open.** A tighter count of the framing would admit a condition of some 45 bytes, and pass the test, but not keep the promise. That takes larger datagrams, or an `acquire_all` of several requests.
Sending a digest of the condition's name was rejected on paper. It would fit a library's request. But a gateway's has an idempotency key and a host too, and is about 1,195 bytes before any condition.

**Test.** `TermsOfAGrant.TheLargestAcquireAllMayHaveACondition` is expected to fail.
