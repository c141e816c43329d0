# An evicted Go waiter lost its place at the limit of clients

**Found by:** an independent test (core-t4).

**How it showed.** A waiter was cut off for longer than `client_idle`, and newcomers filled the table. Its `Acquire` then failed as full, though the service still had its place.

**Cause.** A client that finds no room registers as a guest, with the handle of its write. Go's list of such writes lacked `Confirm`, and its other user made up for that by itself.

**Fix.** The list has it, as `traits_of` does in C++.

**Cost.** None.

**Test.** `TestAnEvictedWaiterKeepsItsPlaceThoughItsPrincipalHasNoRoomForAClient`.
