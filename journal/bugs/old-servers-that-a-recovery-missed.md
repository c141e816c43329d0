# Old servers that a recovery missed

**Found by:** an independent test of the operator's tools (the spare), and a review of the known issues (silence).

**How it showed.** `restore` exited 0 while a spare that had joined after the backup still ran as a replica (N62). It did so too beside servers that were only paused or cut off, which could then grant the same leases (B1).

**Cause.** It asked at no spare's address, and it took silence for proof. The roll call of `accept-loss` did not take silence for proof, but it missed a spare that had joined in the lost writes.

**Fix.** Both commands look at the spares. `restore` also needs, for each of the backup's addresses, either the machine's report that the port is closed, or the operator's `--destroyed`.
To demand that word for every address was considered. It would break each script, and teach operators to give it unread.

**Cost.** A restore after the loss of whole machines, or through a firewall that drops ICMP, needs the flag. An idle spare answers nobody, so it must be stopped or named too. `accept-loss` takes a second longer if the file has an unused spare.

**Tests.** `Restoring.IsRefusedBesideASilentServer…`, `Restoring.IsRefusedBesideAReplicaThatItsFile…` and `AcceptLoss.IsRefusedBesideASpare…`.
