# Two fixes for spares broke upgrades

**Found by** an independent test of those fixes.

**How it showed.** A spare that changed release as a learner never removed the dead replica. A rotation waited for ever for an idle spare of 0.3.0, and for one that had stepped in and been removed.

**Cause.** The [mark in the log](spares-with-old-news.md) had replaced 0.3.0's `replaces-*` file. [The rotation](steps-that-did-not-count-every-server.md) took a listed spare's silence for a missing key.

**Fix.** With no mark, a spare reads that file. It writes one once its addition is logged, so a refusal leaves none. A rotation waits only for spares that say that they have other keys.

**Cost.** A spare that is down, or runs 0.3.0, is again left with the old key unless the operator copies the new one. That is open: the replicas cannot tell those from a spare that is gone for good.
A spare that is down needs the rotation to wait, and one that is gone, or stolen, needs it to end. `silent` and `down-for-a-rotation` do the very same, and expect opposite answers.

**Test.** In `tests/faults`: `spares.py upgraded`, `can-roll-back` and `silent`. `down-for-a-rotation` is expected to fail.
