# A second reading of flow control and lease time

**Found and fixed.** A refused `AcquireAll` [ended a skipped place](a-second-thread-ended-a-place.md). One flooding host still [starved a machine that used two frontends](one-runner-took-the-rate.md).

**Found, and fixed later.** A principal could [exceed its rate](one-runner-took-the-rate.md). A key's grace [stopped with lease time](the-wait-for-proxies.md) while the proxies were dead and nobody called.

**What held.**

- A place that its client never heard of does not keep the C++ client out of the line (`ForgottenWaiter.*`). The audit's model allows the refusal, since `get` counts skipped waiters.
- The largest heartbeat and reply fit a datagram (`Directory.TheLargest…`).
- One host's urgent flood leaves holders safe while slow disks raise its cap (`UrgentFlood.OfOneHostLeaves…`).
- By reading: a host's digest is made by the frontend from its address. To match another's takes a choice of many addresses, which already defeats a shared rate.
- By reading: a revoked key can fill the flow table only by calling on half a million connections every two seconds.
- By reading: the bench's flat 30 s for dead proxies is right for it, since its clients never stop calling. The audit excuses only the outages that it inflicts.
- Without proxies, a searching client sometimes sends a sequencer over 3 datagrams a second. When its only call times out, the next begins a new search with quick copies (rule 6). deb9149 does the same.

**Tests that had never been seen to fail.** Each failed with a planted bug: `FullFlowTable.*`, `*SkipsAPauseOfTheSequencer`, `BlinkingLink.*`, `ProxyOutage.ASearchAmong…`,
`Connections.HellosToADeadFrontend…`, `LossyProxy.Keeps…`, and both `UrgentFlood.OfOneHostAtEveryProxy…`.

**Changed tests.**

| test | the author's reason | verdict |
|---|---|---|
| `FrontendList.TheSequencersAreTried…`, and the scenario of rule 7 | a lap has each sequencer once | as exact as before |
| the heartbeat's echo | lost replies count as distance | as exact; its short holds are still taken out |
| `Directory.ASequencerThatStartsBefore…`, and `has_clients` in the fixtures | the 30 s run only while clients call | narrower; the case with no caller is kept as a known issue |
| `Directory.TheClientsOfSilentProxies…` runs for a minute first | a proxy counts for as long as it ran | sound; the case of a young sequencer has a test of its own |
| the fuzzer's bound on the backlog is doubled | principals share twice `max_backlog` | looser, and it is the recorded cost in memory |
| `failovers_revive_nothing` waits for 1 s first | earlier outages may still slow lease time | as strict: the wait comes before the grant |
| `Model.asks_twice` | the new rule for skipped places | it copied the mistake above; now only a grant ends a place |
| four mutants | their lines moved | each keeps its meaning |
