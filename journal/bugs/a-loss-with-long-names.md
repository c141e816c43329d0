# `accept-loss` aborted in a cluster with long host names

**Found by** an independent test of [an earlier fix](a-lost-change-that-came-back.md).

**How it showed.** With eight servers whose names had 90 characters, `accept-loss --confirm` aborted, so the cluster could not be recovered.

**Cause.** Since 20707d5f every loss logs the members. Only a change of members holds that list to a datagram, and this cluster had had none.

**Fix.** If the members never changed and their list is past that bound, the loss logs none, as in 0.3.0.

**Cost.** Such a cluster lacks the earlier fix. That matters only if a lost change had brought its list within the bound.

**Test.** In `tests/faults`: `recoveries.py long-names`.
