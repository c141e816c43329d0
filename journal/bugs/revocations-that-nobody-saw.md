# Revocations that nobody saw

**Found by:** an independent test of the lease machine.

**How it showed.** After one member was revoked, the gang's other members showed as not revoked (D7, J5). And a watcher got no `revoked` for some of 1,000 sharers that released just after their revocation (P2b).

**Cause.** Only the named member and the lease were marked. Most sharers' changes were left to the sweep, and a release removed the claim first.

**Fix.** Members follow their lease's revocation, and record it before they end. Reads go by the lease meanwhile. A name has at most 1,000 sharers, so their request now records all their changes.
That applies from cluster version 3 on; see [the design](../causes-decide.md).

**Test.** `DeferredChanges.EveryMemberOfARevokedGang…`, `…ARevokedGangThatIsReleased…`, `…ARevokedSharer…`.

**Cost.** A revoked gang makes one more change for each member. One slot can record 1,000 changes, where it recorded 32.
