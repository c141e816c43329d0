# A principal named `operator` passed for the cluster key

**Found by:** an independent test of the access rules, at 3615f92.

**How it showed.** Its changes and the cluster key's both showed `principal=operator` (H1).

**Cause.** The built-in account was not among the names that `add-principal` looked at.

**Fix.** Cluster version 3 refuses that name. A principal that has it already keeps working, and shows as `(number 7)`.

**Cost.** A script that adds a principal of that name must choose another.

**Tests.** `RecordedActions.NoPrincipalPasses…`, `Finalizing.TellsAPrincipalNamedOperator…`.
