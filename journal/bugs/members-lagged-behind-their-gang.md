# A gang that changed hands quickly was listed, counted and dated wrongly

**Found by:** reviews of gangs at cluster version 3. The refused adoption showed in a real run for the double count.

**How it showed.** Members follow their gang's lease within some 66 ms. Meanwhile:

| wrong answer | cause | fix | test |
|---|---|---|---|
| A listing named the holder from before an adoption (H1). | Only `get` asked the gang's lease. | Both do. | `DeferredChanges.AListingNames…` |
| A gang that returned to its principal counted twice, or that adoption was refused as `full` (J4). | All members were taken to be new to that principal. | The claim table counts each gang's members by owner. | `GangCounts.OneThatPassesToAnotherPrincipalAndBack…`, `GangCounts.APrincipalAtItsQuota…` |
| After over 8 transfers, a member's transfer had a later one's date (H1). | A gang keeps 16 causes, and dropped one that a member needed. | It always keeps the first five transfers. While it has five, no member gets a token, so no later transfer is needed. | `DeferredChanges.EachTenureOfAMember…` |

On a real cluster, 100 transfers of the largest gang in 0.25 s had misdated 24,634 changes, and now misdate none.

**Cost.** After five transfers in one pass over the members, the last holder can wait for a second pass: 119 ms in that run, against 104. Each member's change updates one more index.

## Still open

The trail omits a holder from a member's changes if the gang passed on, or ended, before that member followed (H3). After a redemption, such a holder never had the member's token, and could not list the gang.
An adopter that keeps the token is shown, unless over 16 causes are outstanding. `DeferredChanges.ARedeemerIsShown…` and `DeferredChanges.AMembersTransferHasItsDate…` are expected to fail.

Showing every holder takes 32,768 changes for two requests, which is 131 ms of paced work, while a client can send those two every 3 ms. So the debt would have no bound (J4), unless transfers waited for it.
A transfer that waits can lose its lease, which is worse. Replaying only the first few holders would narrow the gap and not close it. We built neither.
