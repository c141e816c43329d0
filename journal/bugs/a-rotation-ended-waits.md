# A rotation with no grace ended waits

**Found by:** an independent test of the clients.

**How it showed.** `rotate-principal --grace 0s` ended half of the endless waits of clients whose key file it replaced, as `denied`. It also ended gangs' waits, and preemptions that had revoked a holder.

**Cause.** The old key ends before the command writes the file, and a client reads that file every 250 ms. A denial in between was final.

**Fix.** A wait, a preemption, an adoption and a gang ask again for 2 s after such a denial (`KeyPatience`, in C++ and Go). One more read of the file would not do, since the command may have yet to write it. A call that does not wait, and a watch, still report the denial at once.

**Tests.** `Successors.WaitsOutlastTheMoment…`, `Successors.AWaitIsDeniedIf…`, `TestWaitsOutlastTheMoment…`, `test_waits_follow_a_key…`.

**Cost.** A waiting call whose key has ended for good hears so up to 2 s later.
