# A second thread ended a waiter's place

**How it showed.** Two threads of one client waited for the same name, and the client was cut off for 7 s. The lease went to the waiter behind it.

**Cause.** The second thread repeats its `Acquire`, which arrived before the first thread's next poll. Asking again ended a place that was being skipped.

**Fix.** A skipped place stays, and the `Acquire` is refused as busy, unless the name could be granted at once. Giving the new place the old token was not built:
the libraries route notices by token, and the first thread would still have lost its place.

**Tests.** `DeadWaiters.AskingAgain…`, and `Model.*`.

**Cost.** A log replays to a different state. A client that never heard of its place cannot join that line again for up to 33 s, where it was 3 s. It still gets a name that is free.
