# A run of failed elections after a power cut

**What showed it.** A trial of another rule for lease time ran 1,000 seeds on a patched 8d013286. In seed 804 no view began for 10 s after the storm, through 17 elections. The question was whether the patch or the release was at fault.

**The trace.** The cluster had version 1. One disk was lost, one had gone back to before its first view, and all machines had lost power, so the other three were unproven.
Each candidate got every replica's report and no promise. At version 1, `withholds_promise` makes an unproven replica wait until its own count of the pre-vote shows a quorum, [in case the candidate runs 0.2.0](two-lost-beside-an-old-release.md).
That count takes the blank disk for a second lost one, while the election itself would count it as unproven and succeed.

**The proof.** Our first attempt switched the rule off for the whole run. The seed passed, but its trace differed from 0.137 s on, so that showed nothing. Switching the rule off only when the storm ends keeps the state the same, and a view then begins 4 ms later.

**The verdict.** It is the release's bug, and not the patch's: the known wait at version 1 beside an unused disk, which [two fresh seeds](a-sweep-of-fresh-seeds.md#the-other-four) had also met. No answer was wrong.
The rule existed only for elections beside replicas of 0.2.0, and went with the support for them.
