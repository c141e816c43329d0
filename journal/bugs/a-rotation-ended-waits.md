# A rotation with no grace ended waits

**Found by:** an independent test of the clients.

**How it showed.** `rotate-principal --grace 0s` ended half of the endless waits of clients whose key file it replaced, as `denied`. It also ended gangs' waits, and preemptions that had revoked a holder.

**Cause.** The old key ends before the command writes the file, and a client reads that file every 250 ms. A denial in between was final.

**Fix.** A wait, a preemption, an adoption and a gang ask again for 2 s after such a denial (`KeyPatience`, in C++ and Go). One more read of the file would not do, since the command may have yet to write it. A call that does not wait, and a watch, still report the denial at once.

**Tests.** `Successors.WaitsOutlastTheMoment…`, `Successors.AWaitIsDeniedIf…`, `TestWaitsOutlastTheMoment…`, `test_waits_follow_a_key…`.

**Cost.** A waiting call whose key has ended for good hears so up to 2 s later.

## A second rotation

**Found by:** an independent test of that fix. Each later rotation, 4 s apart, still ended a third of the waits.

**Cause.** Only a reply to the wait's own write began the 2 s anew. After the first rotation, keep-alives kept the place, so the next denial came after the 2 s had ended.

**Fix.** A keep-alive that keeps the place begins them anew too, in C++ and Go.

**Tests.** `Successors.AWaitOutlastsOneRotationAfterAnother`, and Go's test of that name.

## A release in that moment

**Found by:** the same test. It ended twenty Python blocks just after such a rotation. Each release was denied, none raised, and all twenty names stayed taken for their TTL (D12, D64). Release 0.3.0 does the same.

**Cause.** A denial was a release's final answer.

**Fix.** In C++ and Go, a client holds such a denial back for the same 2 s, and sends the release again every 200 ms. The service stores a denial, so each copy takes a new number.
The 2 s count for the client and its key, and not for each release, or a dead key would cost 2 s for each batch. The release stays in flight between copies, so its caller's timeout and the second that `close` allows still apply.
The same script then left no name taken.

At first, C++ checked that timeout only when a denial came, and each copy began its own. An independent test of that fix had a release meet an outage, a denial and a second outage. It took 17 s, where 10 are allowed (D13).
Its timer now rings at the caller's timeout too. `Successors.AReleaseKeepsItsTimeoutThough…` shows that.

A third test released 300 leases at `max_results`, beside renewals by hand, and one stayed taken in 5 of 21 rotations. C++ took a release that awaited a key for one that had been refused for room, and sent it again under its denied number.
Each stored denial put off its new number, until the 2 s were over. Only its timer now sends it. `Successors.ReleasesAwaitARotatedKeyThough…` shows that.

A gateway's clients each have one key for good, so they still deny at once. Java needed no change, by reading: after a 401, each call waits for a fresh read of its key file, and is repeated if that has a new key.
That gives the command 250 to 500 ms to write the file, and not 2 s. After that `release` throws, and `close` logs the failure.

**Tests.** `Successors.AReleaseOutlastsTheMoment…`, `Successors.ReleasesShareOneWait…`, `Successors.AReleaseThatAwaitsAKey…`, `TestAReleaseGivesARotatedKey…`, `TestAReleaseThatAwaitsAKey…`.

**Cost.** A release under a key that has ended for good hears so up to 2 s later, and the client's other ordinary calls can wait behind it meanwhile. `close` can then take its whole second.

## An evicted client's search in that moment

A client that was evicted reads a name to find what an unknown call won. A denial of that read ended the search, so the name stayed taken until the lease expired. This was found by reading.

**Fix.** In C++ and Go, the search reads again after such a denial, for the 2 s that releases get.

**Tests.** `Leftovers.AnEvictedClientsSearch…`, `TestASearchForWhatAnUnknownCallWon…`.
