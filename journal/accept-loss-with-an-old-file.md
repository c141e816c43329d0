# `accept-loss` went ahead beside a cluster that served

**How it showed.** All replicas had moved to new addresses. An operator with the old configuration started the old disks and accepted a loss. That exited 0 (D38), and took the standby sequencer from the real cluster, which stopped at its next failover.

**Found by:** an independent tester of the documents' promises.

**Cause.** Whether the group could go on was judged only by the replicas that answered, even when a sequencer said that its stamps were being saved.

**Fix.** It refuses if a sequencer gets a new stamp saved while it watches, since only a majority can do that.

**Test.** `AcceptLoss.IsRefusedWithAnOldFile…`.

**Cost.** Up to 2 s, if the sequencer has not yet noticed the outage.

## The file listed only the standby

It still went ahead, since a standby has no stamps. **Found by:** an independent tester of that fix.

Now it also refuses if any sequencer has two-way links with a majority of replicas that did not answer the command, or whose namesakes that did answer do not hear that sequencer.
Any two majorities overlap, so this cannot last in a cluster that has only one. Test: `AcceptLossWithAnOldFile.IsRefusedIfThatListsOnlyTheStandby`. No cost.

## Still open

- The file lists no sequencer that runs. Then nothing shows that the real cluster exists. `AcceptLossWithAnOldFile.IsRefusedThoughThatListsNoSequencer`.
- The real replicas are down too; or the file lists only the standby, and the old disks hear that by multicast. `AcceptLossWithAnOldFile.IsRefusedThoughTheRealReplicasAreDown`.

In the second case a sequencer has other addresses for the replicas, and the command says so before it asks for confirmation. It does not refuse: the same is seen when a stand-in has a new address that the sequencers have not read yet.
An operator would then restart them, and so erase what they remember of the lost writes.
