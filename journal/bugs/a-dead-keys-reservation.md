# A revoked key's preemptor kept a free name for 31 s

**Found by:** an independent test of the access rules, at 3615f92.

**How it showed.** A preemptor's principal was revoked, and its victim released. A live waiter got the name after 30.8 s (N76).

**Cause.** Only silence made the line skip a place, and a reservation outlasts a long one.

**Fix.** At cluster version 3 a `Reservation` has the key with which its preemptor was last heard from. A patrol cuts the allowed silence to 2 s at most if that key may no longer preempt the name. That one rule covers a revocation, a rotation, the end of a grace and a dropped right. The place is skipped and not ended, so a preemptor that comes back with a newer key keeps its rank.

**Cost.** The patrol passes 31,000 reservations a second, so with more than that the skip comes later. A place from before `upgrade finalize` keeps the old rule.

**Tests.** `Preemptors.WhoseKeyIsRevoked…`, `Preemptors.WhoLoseTheRight…`, `Preemptors.WhoHaveShownANewerKey…`.
