# Three seeds of lasting faults in which a call took over 10 s

**Found by:** the simulator, in 5,000 fresh seeds of [random lasting faults](random-lasting-faults.md) at 6e4b9bf. All three fail at 7e52f1d too. **Seed 940004567 is open.**

Each breaks P5b's bound, and no other rule. These are the faults that each needs, and what its trace shows.

| seed | faults | trace |
|---|---|---|
| 940003630 | The leader is paused. One disk takes 2.4 s. That replica hears neither the first sequencer nor one other replica, which the second sequencer does not hear either. | The election takes 5 s, and chooses the second sequencer. Its only majority includes the slow disk, so a call takes up to 17 s. Slots are still answered, so no failover follows, though the first would do better. |
| 940001288 | Clients cannot hear the sequencer. Its link to the standby is up for 2 ms and down for 7 ms, in turn. The standby does not hear one replica. | Slots are saved throughout, and there is no failover. The standby's frontend forwards its calls thousands of times, and its clients get no answer for 15 s. That looks like [seed 61001196](failovers-beside-a-slow-disk.md#seed-61001196). |
| 940004567 | One replica is deaf, another's snapshots hang, and a needed disk takes 291 ms. | Four views follow in 9 s, the last three for `no_answers`, and nothing is answered for 10.5 s. Why the third lasted 7 s was not traced. |

**Seed 940001288 was a standstill.** After a change of timing, it got no answer in 40 s. The frontend learnt of each loss as the link came up, and forwarded its calls at once, so every answer came while the link was down.
Heartbeats and empty answers kept the link in service. A link now also counts as failed if calls have been lost again in eight rounds, over the frontend's timeout, and none was answered. The frontend then takes its detour.
The story is `Standstill.AFrontendLeavesALinkThatFlapsInStepWithItsCalls`.

**Seed 940004567 waits for its disk.** At 159b9e2b the needed replica must write a snapshot of 340 KB. In the simulator's pieces of 8 KB, that is 42 writes of 291 ms, or 12 s. It cannot vote sooner (B14).

At that commit the other two seeds passed, and so did 5,000 fresh ones from 1540000001. Two stories were written after seed 940003630, and neither made a call late, so that case was not known to be mended.

**Seed 940003630 was [mended later](a-slow-disk-behind-broken-links.md).** At 4ef3729d its faults were played with the worse sequencer in office, for twelve choices of replicas and sequencers. With writes of 2.4, 4 and 8.6 s, a failover brought in the better one.
With writes of 6 s none came, and each of six calls in a row took 24 s. That is `Standstill.ASequencerWhoseOnlyMajority…`.

**Test.** The tests of these seeds passed in silence whenever a change moved them, so stories have replaced them.
`NeededDisk.AVerySlowLeaderIsReplacedInTimeThough…` forces a snapshot that takes over 10 s, and is expected to fail. `…BesideALaggardWithAShortSnapshot` and `NeededDisk.CallsEndInTimeThough…` pass.
