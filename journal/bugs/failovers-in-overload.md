# Failovers in overload and after a cold start

**Found by:** the review of deb9149.

[replication.md](../../docs/internals/replication.md#failure-detection) says that neither causes a failover. Both have.

## Full send queues deposed the sequencer

**How it showed.** In seed 81300148224 of deb9149, the last two proxies had just been given the clients of eight, and the sequencer was replaced for `sequencer_unreachable`.

**Cause.** A frontend sent its heartbeats in the order of the sequencers, and its full queue passed the first and dropped the second. So both proxies heard the standby, and not the sequencer that stamped.

**Fix.** The order rotates. **Test.** `Overload.ProxiesWhoseSendQueuesAreFull…`.

## A cold start had two elections

**Cause.** It elected a leader before anyone knew who would finish replaying first. If a follower was ready 150 ms sooner, the leader stepped down.

**Fix.** No leader can answer before it has replayed its log, so the election waits for the first that has. A pre-vote says whether its sender still replays. A laggard counts as replaying, or its short log would always win.
The rule holds only while none in the pre-vote has been in a view since it started. It delays nobody else for over four timeouts once one is ready.

**Tests.** `Overload.AColdStart…`. **Cost.** With a long log, the election's writes come after the replay, and not during it. Meanwhile there is no leader.

That fix brought two bugs:

- In a bare majority, two laggards waited for the one replica with the long log. If that had a twentieth of a CPU, service took 15 s where it had taken about 1 s (P5b).
  Now a laggard waits only if two peers are ahead of it. `Overload.AColdStartDoesNotWait…`.
- With no leader, `status` suspected the network, and after 10 s `accept-loss` offered to end every lease, where it used to refuse. Both now say that the replicas are replaying. `Diagnosing.ALongReplay…`.

## Still open

- **Sequencers whose networks are saturated** lose or delay their messages to the replicas, which cannot tell that from a fault. The standby fares no better once the clients have moved. In 18 variants of
  `Overload.SequencersWhoseNetworksAreFull…` (three budgets, calls in bursts or evenly), two rules were tried, and neither was kept:
  - Replace a silent sequencer only with a standby that was heard just now. That prevents the first failover, but about ten for `no_answers` follow while the queues drain.
  - Also wait three times the standby's round trip before calling a stall. That leaves 1 to 6, since one queue drains first, and a full queue beside an empty one looks like a broken link.
    And whoever floods the standby could then delay a needed failover by 6 s.

  The story now watches until the queues have drained, since the first rule alone would have passed it. A cure needs the network to give the servers' datagrams priority, on receipt too.
- **A cold start with one long log** may elect a laggard, which steps down if the other replays first. To wait for that one was worse, as told above. `Overload.AColdStartHasOneElectionThough…`.

## The failing seeds

Sixteen of the [third million](../simulation-results.md) still failed at deb9149. Most have since moved, but only the one above was mended. Each other kind has a story that is expected to fail.

| kind | cause | story |
|---|---|---|
| A new client waits for over 10 s. | A window of 8, where 4,096 is shipped, passes one costly call for each slow write, and every busy host has its turn first. Letting a host that was idle go first was tried. It passed this story, but hosts that always have calls waiting then starve, and beliefs lapsed in `SharedRateOfAFleet.*`. | `Overload.ANewClient…` |
| A fleet sends too many datagrams in an outage. | A frontend's machine is 80% busy, above the advised 60%. Its send queue drops deferrals, and clients repeat. | `Overload.AFleetSends…` |
| A fleet's p99 is 50 to 110 ms for a moment, after it should be normal. | Not traced. The story's frontends are 80% busy too. | `Overload.AFleetStays…` |
