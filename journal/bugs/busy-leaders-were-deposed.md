# Leaders were deposed for work that every replica had to do

**Found by:** the bench. One run of `region` had a view change with no fault, and one of `region-watchers` had three. Their reasons were not kept.

**How it showed.** On a virtual machine that is slow to touch new memory, the preload of `region-watchers` at f1f8f141 had 13 views in 12 s, eight of them for `no_answers`.
Every replica logged that its execution had stalled, for 100 to 400 ms. The preload of a million leases had two such views.

**Cause.** The rules compared the leader's disk, CPU and distance with its followers', but not its state machine. So a slot that took 150 ms was a stall like any other.
The leader replaced the sequencer, which could not help, and at the next such slot it blamed itself. Its successor had the same slots to execute.
The rule for a leader that replays its log could also apply to one that was only busy, since 1,024 slots are now well within the window.

**Fix.** Followers execute what is saved without waiting for the leader, so they show how long a slot need take. The stall timer no longer runs while the leader's own state machine holds up the next answer.
The leader steps down if it has not finished that slot 300 ms after a follower has. That is what the two failovers took before, and the sequencer now stays. If no follower finishes, it waits for 3.2 s.
A replica that is stuck in this way also stands last, which ends [the election of a stuck leader](snapshots-after-a-view-change.md#a-stuck-leader-that-was-elected-again).

**Tests.** `SlowLeader.StaysWhileEveryReplicaTakesLong…`, `…StaysThoughItsStateMachinePauses…`, `…IsReplacedIfItsStateMachineIsStuck…`, and `HealthRules.AStuckLeaderStandsAfter…`.

**Cost.** Without a standby, a stuck leader steps down after 300 ms, where it took 150.

**Not changed.** Two of the 13 views were for a leader that was silent for over 50 ms, and one for a sync of 191 ms. Those cannot be told from a frozen process or a hung disk without making every such failover slower.
