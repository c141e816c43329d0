# A sequencer that clients could not use was never replaced

**How it showed.** In the cluster that `init` makes, the stamping sequencer lost datagrams of over 900 bytes, or reached only the replicas. Service never
came back, and 200 of 200 leases of a running holder expired (P5, P7). `LastingFault.InTheSequencersNetwork` passed, because the simulator's
`larger_than()` spared clients' datagrams.

**Cause.** Ticks were still answered, so the replicas saw nothing. The standby's frontend noticed, but a failover needed two complaining frontends, and there is only one other.

**Fix.** One complaint is enough if clients bear it out: they have searched, and come back to the frontend that is cut off. Taken alone, that rule let one
deaf runner cause 12 failovers in 20 s, or move the sequencer away from all other runners. So it has three bounds.

- The standby must first exchange full datagrams with a majority of replicas. So a sequencer that loses large datagrams is neither tried nor brought back.
- The standby is on trial. If the old sequencer then strands clients too, it comes back at once, and stays for 64 s or until the fault ends.
- A runner's word begins one trial for each fault of a link (`frontend/witnesses.h`). So one runner causes at most two failovers, however long the fault lasts.

**Test.** `Stranded.*`, and `LastingFault.InTheSequencersNetwork` now that `larger_than()` spares nothing.

**Cost.** While the sequencers are cut apart, a deaf runner causes two failovers where it caused none. `FrontendHeartbeat`, `SessionRequest` and `Ping` have a new field each.

**Still open.** With runners on both sides of a cut, only one side can be served, and it is the side of the sequencer that stamped, even if that has one runner. A failed trial is repeated every 64 s for
the next stranded runner, up to 16 times. Following the greater number was rejected: a machine with many addresses could then take the sequencer from everyone. `Stranded.OneClientBesideASequencer…` is expected to fail.
