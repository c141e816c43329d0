# A spare acted on what it had once read

**Found by** two independent tests of the operator's tools.

**How it showed.** After `replace`, a spare did not step in. After zones were added, it unbalanced them. Emptied as a learner, it never removed the dead replica. After a refusal, it later removed a healthy one.
A removed machine that kept restarting hid its successor's death.

**Cause.** It read its file once, and kept whom it replaced in a local note. Replicas took any link check from an index as that member's.

**Fix.** It reads its file at each look. It logs whom it replaces with its own addition, in a field that a replica's seat did not use, and any later change of replicas ends that duty. The note stays only [for a change of release](spares-across-releases.md).
A removed server no longer tells others the members, and a link check from an unlisted address counts only if that address has told the present ones.

**Cost.** A spare whose file cannot be read does not act. A removed machine that still runs 0.3.0 can hide a death as before.

**Test.** In `tests/faults`: `spares.py after-replace`, `after-zones`, `emptied` and `former-machine`; `beside_release_0_2.py refused-spare`.
