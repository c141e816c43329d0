# A disk with a hole counted as one of the two that may forget

**Found by:** an independent test of 060ab51a (review-g2), before any release had [shortcuts](../slow-followers.md).

**How it showed.** Two replicas were down, and a slow follower voted with a hole. The power failed, and the other two voters came back with old copies of their disks. The group resumed by itself, without 24 of 179 confirmed records (P1c, B15).

**Cause.** A start takes a hole for damage, so that disk was `lost`. An election assumes that at most two disks have forgotten, so each lost one lowers the number of old copies that it allows for. Four unproven disks and that one were a quorum, before its repair had begun.
We had argued that the same faults lose data as before, and missed that the hole added a forgetful disk which no fault had made. The simulator's trial emptied the other disks, but put back no old copies.

**Fix.** Such a disk sends no pre-vote or promise, and so counts as absent, until it is repaired or a serving group has given its place away. Any damaged disk does that until it has read its earlier files, which takes four failure timeouts without a leader.

**Tests.** `Shortcut.ItSurvivesAPowerCutAfterWhich…`, and the trial `slow followers`, which now draws old copies.
