# A replaced machine stopped elections

**Found by** an independent test of the operator's tools.

**How it showed.** A replaced machine booted again with its old file. An emptied replica then had no vote after 25 s and up to 190 view changes, and `trust-disks` took up to 32 s instead of 5.

**Cause.** The first fix for [a candidate of 0.2.0](two-lost-beside-an-old-release.md) had every replica, at every cluster version, ignore candidates while the pre-votes showed that an order was needed.
A pre-vote names no generation. So the replaced machine's, unproven and never trusted, passed for its place's.

**Fix.** That guard is deleted. The two later rules in that entry do its job, and only at cluster version 1.
One of them, that an unverified replica promises only once the pre-votes are a quorum, had the same flaw. Where two processes take turns to speak for a place, it now counts the better word.
To keep the best word of any process would have been shorter, but a replica that restarts with an empty disk would then go on counting as what it was.

**Cost.** None in formats or speed. If both the replaced machine and its successor run, and the successor is the emptier, that rule is too hopeful.

**Test.** In `tests/faults`: `outdated_files.py replaced-machine`. `PreVotes.*` has the second rule.
