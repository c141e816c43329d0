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

**The first fix left a hole.** Only a call that the frontend had taken in could be seen to come back. A frontend that is cut off fills its window with calls that their clients have since made elsewhere, and then takes in
no more. So if the sequencers were cut apart for a while before the clients lost theirs, nobody was believed, and every lease expired. The frontend now remembers 256 of the calls that it refuses.
`Stranded.ClientsAreBelievedThoughTheWindowIsFull…` failed without that.

**Cost.** While the sequencers are cut apart, a deaf runner causes two failovers where it caused none, and more if the link keeps healing for a second: 17 in 150 s. So does a loss of 20% of the clients' datagrams.
With writes of 400 ms, those failovers make beliefs lapse, but expire no lease. `FrontendHeartbeat`, `SessionRequest` and `Ping` have a new field each.

**Still open.** With runners on both sides of a cut, only one side can be served, and it is the side of the sequencer that stamped, even if that has one runner. A failed trial is repeated every 64 s for
the next stranded runner, up to 16 times. Following the greater number was rejected: a machine with many addresses could then take the sequencer from everyone. `Stranded.OneClientBesideASequencer…` is expected to fail.
