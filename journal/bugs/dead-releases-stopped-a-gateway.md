# Releases of ended leases stopped a gateway's thread

**Found by:** an independent test of the gateway.

**How it showed.** At `--max-clients`, after 2,100 late releases had been answered, every renewal of a live lease got 503 (D19).

**Cause.** The client keeps a release until it has an answer, and the gateway counted those as load. Reading the code showed a second cause: a live handle that came while the client was showing dead ones was refused without being shown.

**Fix.** Calls that nobody awaits are no load. Beyond 2,048 of them, a release is sent as a write that times out. A registration looks again for new handles before it gives up.

**Test.** `test_releases_of_ended_leases…` in `upkeep_test.py`, and `Guests.ALiveHandleThatComes…`.

**Cost.** Beyond that bound, a release that is answered as failed does not go on in the background.
