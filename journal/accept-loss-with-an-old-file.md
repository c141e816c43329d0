# `accept-loss` went ahead beside a cluster that served

**How it showed.** All replicas had moved to new addresses. An operator with the old configuration started the old disks and accepted a loss. That exited 0 (D38), and took the standby sequencer from the real cluster, which stopped at its next failover.

**Found by:** an independent tester of the documents' promises.

**Cause.** Whether the group could go on was judged only by the replicas that answered, even when a sequencer said that its stamps were being saved.

**Fix.** It refuses if a sequencer gets a new stamp saved while it watches, since only a majority can do that.

**Test.** `AcceptLoss.IsRefusedWithAnOldFile…`.

**Cost.** Up to 2 s, if the sequencer has not yet noticed the outage. If the real cluster is down too, or the file does not list its stamping sequencer, nothing shows that it exists: that is the
[known issue](../README.md#known-issues) of old servers that cannot hear of an `accept-loss`.
