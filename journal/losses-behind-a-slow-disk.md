# A slow disk hid a steady loss of batches

**Found by:** the simulator, in [random lasting faults](random-lasting-faults.md#after-the-detours).

**How it showed.** The leader got no large datagrams, and every majority needed a disk of 124 ms. Large calls were not answered, and the leader stayed in office (P5).

**Cause.** Losses count as a stall only if they are less than the `loss_interval` of 90 ms apart. A lost batch's requests come back only once its no-op is saved. That took longer, so each loss seemed to be the first.

**Fix.** A run of losses lasts until its last no-op is saved, and for half of that interval more. Adding the time of a save to the whole interval also mends the story, but it lengthens every single loss,
and the leader's patience does not allow for distance. This rule changes nothing where a save takes under 45 ms.

**Tests.** `Standstill.ALeaderThatGetsNoLarge…`. `Gaps.OneLostBatchIsNoStall…` guards the other side, with followers 80 ms away.

**Cost.** Where saves are slower, one lost batch can hold up the count of answered slots for 45 ms beyond its save. With a majority over 100 ms away, that may be taken for a stall.

**Limit.** By reading: beside such a disk, the losses still look single if every frontend that repeats the calls has a round trip of over 45 ms to the sequencer.
