# Admitting a replica by one log entry

**Problem.** An unverified replica gets its vote back in one of two ways. An unproven one is named on a view's
roster. A lost one is named as a newcomer, and waits until the view is upheld. A review found four bugs and three
untested rules in and around these, and asked whether one log entry, "admit this incarnation", could replace all three
mechanisms. Old copies of a disk must stay harmless, so the marker, the confirming round, the quorum formula and
generations stay in every option.

**Options.** The models of the second and third are in `e4998e5`; run them there with `spec/check NAME`.

1. The roster, newcomers and "upheld", as they are.
2. The entry takes effect when a verified majority has saved it.
3. The entry takes effect when replicas that satisfy the quorum formula have it on disk, verified or not.

| check, with wipes, old copies and power cuts unless it says otherwise | 1 | 2 | 3 |
|---|---|---|---|
| no saved write is lost: 3 replicas, 3 views | holds | holds, 1,408,431 states | holds, 1,497,132 states |
| the same: 5 replicas, 2 views | holds | not run | holds, 16,854,559 states |
| the same with a returning former machine: 3 replicas, one fault | holds, 1,168,129 states | not run | holds, 1,714,027 states |
| after a power cut to all five, something is saved again | yes | **never** (168,564 states) | yes |
| ... before all five have installed the view | yes | never | **never** (164,562 states) |

Three weakened forms of the third option each lose a write: admission before the entry is saved, admission of any
incarnation, and any majority of acknowledgements.

**Choice: the first.** The second is safe, but after a power cut nobody is verified, so nobody can save the entry. It
would need the roster as well. For a lost disk it is what we have: the view is the entry, and "upheld" means saved.

The third is safe and does drop the roster. But after a power cut the formula needs all five replicas, and an
acknowledgement needs the whole log. So the outage would last until the slowest replica had caught up, and an empty
replica that stands in for a dead one would first have to copy the whole state. Today it only has to promise. The third
also adds a second way for an entry to be saved, and a leader that is not verified. It still needs the rule that a newcomer
must show up for its own view, or [a departed one unseats a healthy disk](generations.md#not-unseating-the-innocent).
An acknowledgement without the log would avoid the wait, but that is one more round of promises, which the roster gets
from the confirming round for nothing.

Neither alternative was built in C++, so the longer outage is shown by the model and was not timed. None of the four bugs
was in the roster's rule. Each weakened rule now has a story, in `tests/sim/verification_test.cc` or beside it, and a patch in
`tests/mutants`.
