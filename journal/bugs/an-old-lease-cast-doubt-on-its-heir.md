# Freeing an old lease ended its heir's wait for doubt

**Found by:** an independent test of the clients at 3615f92.

**How it showed.** One Python client detached a lease, handed it off by its handle, and adopted it. When the old object was collected, the new one's `wait_for_doubt` returned true, though it was held.

**Cause.** The C library kept a client's waits for doubt by token, and a token outlives its object. A flag covered only hand-offs through the object.

**Fix.** Each lease object has its own waits, and its holding tells them. The table and the flag are gone.

**Test.** `test_an_old_lease_casts_no_doubt_on_the_heir_of_its_token`.

**Cost.** `tidelock_lease_await_doubt` wakes the client's thread.
