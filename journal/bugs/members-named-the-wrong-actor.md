# A gang's members named the wrong actor

**Found by:** independent tests of the lease machine and of the access rules.

**How it showed.** One principal released another's lease by its handle, and each member's `released` named the holder (H1).

**Cause.** The gang did not keep who had ended it.

**Fix.** A gang keeps the actor and date of each cause until its members have followed it.
That applies from cluster version 3 on; see [the design](../causes-decide.md).

**Test.** `DeferredChanges.AMembersReleaseNames…`, `…EachChangeOfAMember…`.

**Cost.** Up to 16 causes in a gang's row.

**A fault of that fix.** A new member first named the host that confirmed the gang. Through a gateway that was the gateway alone, which `gateway.api` caught. Members again have their lease's host.
