# A second reading of the failure detector's fixes

The same stories were run in the simulator against deb9149 and against the fixes, and their views, sessions and lost leases were compared.

The rule that failed over on a runner's word, of which much below speaks, has since given way to [detours](stranded-clients.md).

**Found and fixed.** [The wait for a far newcomer was taken for a stall](far-newcomer.md). [A full window hid stranded clients](stranded-clients.md).
[An idle outage made the next leader too patient](random-lasting-faults.md).

**What held.**

- Loss of 1 to 30% on all links, or jitter of up to 30 ms, caused no failover, with two or three sequencers and with five or three live replicas.
- With the sequencers cut apart, 40 deaf addresses caused at most 8 failovers in 40 s, and no belief lapsed. Nor did one while that link flapped.
- The link test caused no failover with writes of 400 ms, or with proxies 100 ms away.
- Each of the three bounds on a runner's word was taken out in turn, and each time a `Stranded` story failed.
- The known issues' remedies work: `handover`, a longer `failure_timeout` (only since the first fix above), and `failover`. The last is undone within a second
  if the runners beyond the cut have stopped calling.
- The tests' sweeps and fleets use fixed seeds, so none fails by chance. But a machine with more cores runs more seeds, up to 8,000.

**Changed tests.**

| change | the author's reason | verdict |
|---|---|---|
| `larger_than()` takes clients' datagrams too. | Sparing them hid a standstill. | Stricter. |
| `outage-5s`, `outage-60s`, `power-cut` and `brief-outage` allow 0, 1, 1, and 1 or 2 views. | One view must replace a session that has lapsed. | Stricter than the 2 that each had at deb9149. |
| The frontend rig's sequencer answers link tests. | The real one does. | As strict: that answer finishes no call. |
| Three mutants were refreshed. | Their lines moved. | Each has the same meaning. |
| A new story of a trial allows 2 sessions, where its draft allowed 10. | A failed trial is not repeated at once. | Stricter. |
| `Failover.AFollowerWhoseDiskHangsDoesNotCountAsAVoter` was dropped. | The flag no longer tells of a hung disk. | It is newer than deb9149, so nothing of that commit is looser. |
