# A replica that heard no sequencer did not park its disk

**Found by** an independent test (core-t3).

**How it showed.** A zone with two replicas and the sequencers was lost. Three seconds later a third replica was stopped cleanly and rebooted. The sequencers returned, but nothing was served until the zone did (Z1).

**Cause.** A stopping replica [parks its disk](../clean-stops.md) only if the group needs it. It took who was up from the sequencer's stamps, and counted back from the last stamp. With no sequencer that moment stood still, so the dead stayed up for ever.

**Fix.** A peer is up if it has answered the sequencer, or this replica's echo, in the last eight timeouts, counted from now. That time stands still while the process is paused.

**Rejected.** The echoes alone would be simpler. But they come only twice in that span, so at 1% loss about one stop in 700 would miss a live peer, and would not park.
Any message from the peer would not do either: a replaced machine sends echoes too, but it gets none to answer.

**Cost.** If the sequencers are stopped first and then the replicas one at a time, the third from last now parks, as it does while the sequencers run.

**Test.** `CleanStopWithoutSequencers.ParksTheDiskOfABareMajority`.
