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

## Still open: a release in that moment

The same test ended twenty Python blocks just after such a rotation. Each release was denied, none raised, and all twenty names stayed taken for their TTL (D12, D64). Release 0.3.0 does the same.
`Successors.AReleaseOutlastsTheMoment…` is expected to fail.

A fix was not tried. The client would hold back such a denial for 2 s, and send the release again meanwhile. It cannot report `denied` first, since that says that the release will never take effect.
The 2 s must count for the client and not for each release, or a dead key would cost 2 s for each batch. Go also needs its resting releases to keep their callers' timeout.
