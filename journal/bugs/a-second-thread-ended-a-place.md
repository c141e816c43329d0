# A second thread ended a waiter's place

**Found by:** the review of deb9149.

**How it showed.** Two threads of one client waited for the same name, and the client was cut off for 7 s. The lease went to the waiter behind it.

**Cause.** The second thread repeats its `Acquire`, which arrived before the first thread's next poll. Asking again ended a place that was being skipped.

**Fix.** A skipped place stays, and the `Acquire` is refused as busy, unless the name is granted at once. (At first it ended as soon as the name was found free,
so an `AcquireAll` that was refused for another name still ended it.) Giving the new place the old token was not built:
the libraries route notices by token, and the first thread would still have lost its place.

**Tests.** `DeadWaiters.AskingAgain…`, `DeadWaiters.ACallThatIsRefused…`, and `Model.*`.

**Cost.** A log replays to a different state. A place that its client never heard of keeps it out of that line for up to 33 s, where it was 3 s. It still gets a name that is free.
The libraries do not wait for that: they release what an unknown call won as soon as they get through (`ForgottenWaiter.*`).

**The first fix had a bug.** The place stayed until the grant, so it still counted when the quota was checked, and a principal at its `--max-leases` was refused a free name.
The check now leaves out the places that the grant ends. `DeadWaiters.AForgottenWaiter…`.
