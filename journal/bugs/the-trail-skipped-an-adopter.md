# The trail skipped a gang's adopter

**Found by:** an independent test of gangs at cluster version 3. 3615f92 has it too.

**How it showed.** A principal adopted large gangs and released one 0.2 s later. For its last member, `audit --at` and `get` named the previous holder (H3, H1).

**Cause.** A member copied only the last adoption, and only if the gang was still held when the work reached it.

**Fix.** Before any other change, a member follows each adoption that it owes, in order. Its unused `secret` says how far it has followed. `get` names the lease's holder at once.
We first told what a member had followed by its principal and host, which would have missed a gang that passes to another and back.

**Test.** `DeferredChanges.EveryAdopter…`.

**Cost.** A step can record up to 16 changes. Version 2 keeps no causes, so it is as before.
