# Changes of a quota kept a revocation from being made

**How it showed.** A script set one principal's quota once a second, among 300 principals and 80 ms away. `revoke-principal` and `rotate-principal --grace 0s` were still running after 40 s, and the key went on working (D50).

**Found by:** an independent tester of [6969fe7](a-change-to-a-namesake.md), which brought it.

**Cause.** Every change was a compare-and-swap on the whole principal, and the script always came between the read and the write.

**Fix.** A change compares only what it relies on: a revocation the principal's identity, a rotation or a shorter grace also its key, and a new policy all of it.

**Tests.** `Overtaken.ARevocationGoesOnThoughAQuota…`. `Access.AChangeIsMadeOnlyTo…` had required the needless refusals, and now requires their absence.

**Cost.** None.

## A refused rotation was repeated

**Found by:** an independent tester of that fix. Beside the same script, a rotation that was refused for an earlier one's grace printed nothing for minutes.
The command took any change of the principal for the cause of the refusal, and tried again up to 100 times. Now it looks only at what its change relies on. Test: `Overtaken.ARefusedRotation…`.
