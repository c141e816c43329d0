# Changes of a quota kept a revocation from being made

**How it showed.** A script set one principal's quota once a second, among 300 principals and 80 ms away. `revoke-principal` and `rotate-principal --grace 0s` were still running after 40 s, and the key went on working (D50).

**Found by:** an independent tester of [6969fe7](a-change-to-a-namesake.md), which brought it.

**Cause.** Every change was a compare-and-swap on the whole principal, and the script always came between the read and the write.

**Fix.** A change compares only what it relies on: a revocation the principal's identity, a rotation or a shorter grace also its key, and a new policy all of it.

**Tests.** `Overtaken.ARevocationGoesOnThoughAQuota…`. `Access.AChangeIsMadeOnlyTo…` had required the needless refusals, and now requires their absence.

**Cost.** None.
