# Bugs that the tests found

## By the simulator

None of these broke a safety promise; all but the last stopped or slowed the service. A seed means
something only at the commit that it failed on, a little before the fix, and 11473, 9471 and 8687 were
run with the partial-partition trial forced. `tests/sim/progress_test.cc` keeps four of them as
stories, each of which fails when its fix is taken out.

| seed | symptom | cause | fix |
|---|---|---|---|
| 582 | A deaf sequencer was never replaced. The leader renewed its view 70 times instead. | Promising the renewal restarted the clock by which deafness is judged, so the candidate saw no reason to open a session. | The leader's verdict stands once it renews (ad4ce8a). |
| 538 | A follower 400 slots behind never caught up. | Repair was timed from the first ask. Where that always fails (the sequencer no longer has the stamp, or the first peer is dead), each wait counted as distance and lengthened the next, up to the failure timeout. The seed's tiny window was also to blame, but in the story the laggard is 2,800 slots behind without the fix and under 10 with it. | Only the sequencer's answers are timed (2c06dca). |
| 2350 | A leader that no majority could hear stayed in office, and ignored the only candidate. | A deaf follower keeps reporting, and that counted as support. | Support is an answer to a new sync (47f5d54). |
| 1637, 2968 | Under a partial partition a leader swapped sequencers for ever, or skipped every stamp, and nobody objected. | Followers judged a stall, but every renewal and session restarted their clocks. | Two patches (3fe85dd, 1a4c87f), later replaced. |
| 29673 | The same, with a follower that could hear the leader but not be heard. | It never got the view's log, and only followers with the log judged stalls. | A third patch (f8d8fff), later replaced. |
| 11473, 9471 | The same again; and elsewhere a working leader was challenged every second. | A follower that cannot hear the sequencer cannot know whether it is stalled. | The three patches went. The leader judges its own stall and steps down; followers only say whether they hear any sequencer (f4abd1d). |
| 8687 | Two useless leaders took turns for ever. | Candidates that cannot hear each other stand at once, and the higher index wins. | A leader that stalled goes last for a while (ae5e9a1). |
| 121519 | After a flood, a healthy but slow group never worked off its queue. | Every retry joined the queue behind its own first copy. 200 calls became 2,325 requests in the story that now tests it, and 297 after the fix. | Behind a backlog, a copy of a waiting request is dropped (0851ccc). |
| 310 | For one turn, a replica reported a state that its log no longer led to. Nothing used it. | A fetched snapshot was taken in after the executor's turn. | It is taken in before (24eecc1). |

### Failures that were the simulator's fault

Each of these changed the test and not the system, so each is a limit on what the sweep shows.

- Windows of 2 slots, or a pace of 200 KB/s, could not outrun the workload, so laggards never caught
  up. The plan now keeps the load below what a laggard can gain.
- A storm lengthens the replicas' timeouts up to 32 times, and that wears off slowly by design. Seeds
  10178, 109026 and 126054 ran out of a flat 10 s. The bound is now 10 s or 30 present timeouts,
  whichever is longer, and 900 least timeouts for replacing a slow disk. So **for about a minute after
  a bad spell, a failover can take seconds**.
- With a 500 ms disk and a 2 KB queue the workload was an overload, and one call was refused for 10 s
  (seed 1000597). That trial now runs without the workload. Admission under overload is not fair.

## By the audit

| symptom | cause | fix |
|---|---|---|
| A wait ended as busy or not executed, though others had seen it hold the lease, once even after the call had ended. That broke P4. See [audit.md](audit.md#the-finding). | A waiter that won its turn too late, or never heard whether it had, rejoined the line and forgot that. | It remembers, and ends as too late or unknown (0667674). |
- Seed 1088903 broke "a digest covers the log before it". A replica had written on top of its own log
  in the turn before it noticed a fetched snapshot, and the checker assumed the snapshot's. Recovery
  drops such entries. With only the checker corrected, that seed passes.

## By the bench

| symptom | cause | fix |
|---|---|---|
| A run of `overload.toml` that collapsed reported 440 violations. Their kinds were not captured. With the result table cut to 1,500 entries, a 5 s run gave 19; the ten shown were all `token_out_of_order`. | The bench's recorder, not the service. With a full result table, one copy of a write is told to come back later while another copy is executed. The recorder began a new record at the client's next call, so the grant seemed to have been asked for after it was made. | One record from the first send on (26df74c), which the failed run lacked. No rule changed: `recorder_test.cc` shows that a token from before the first send is still caught. With the fix the same run gave none. That the 440 had this cause is an inference. |
