# Clients that could reach only the standby

**Found by:** the review of deb9149.

**How it showed.** In the cluster that `init` makes, the stamping sequencer lost datagrams of over 900 bytes, or reached only the replicas. Service never
came back, and 200 of 200 leases of a running holder expired (P5, P7). `LastingFault.InTheSequencersNetwork` passed, because the simulator's
`larger_than()` spared clients' datagrams.

**Cause.** Ticks were still answered, so the replicas saw nothing. The standby's frontend noticed, but a failover needed two complaining frontends, and there is only one other.

**The first fix** (at 0053776) failed over on one complaint, if clients bore it out by coming back to that frontend. A client may be deaf, or lie, so that needed a trial of the standby, a way back,
and a list of the runners that had been believed. These faults were left:

| with the sequencers cut apart | what happened | `Stranded.…` |
|---|---|---|
| Runners were on both sides. | Only one side could be served, and the other's leases expired. | `OneClientBesideASequencer…` |
| The leader could not hear the standby. | Nothing was ever answered. | `ClientsAreServedByAStandby…` |
| One runner was deaf. | Two needless failovers. | `OneRunnerCausesNoFailover…` |
| The link also kept healing for a second. | 17 of them in 150 s. | `ADeafClientCausesNoFailoverThough…` |
| Clients lost 20% of their datagrams. | Needless failovers. | `ClientsThatLoseDatagrams…` |

**The missing rule.** Two sequencers that each reach a majority have a replica in common. So the calls take a [detour](../../docs/internals/frontends.md#detours) through it, and nobody has to choose a side.
If no detour works while the standby's own links do, the fault is the sequencer's, and it is replaced. It cannot then say the same of its successor, so the two do not take turns.
Followers tell the leader if they hear that complaint, and a leader that cannot hear it steps down. The clients' word, the trial and the list are gone.

**Tests.** Those in the table, `…ALeaderThatCannotHearThatThereIsNoDetour…`, `…ADetourMoves…`, `…ADetourEnds…` and `…TheOnlyProxyTakesADetour` all fail at 0053776.
The stories that allowed a runner two failovers now allow none.

**Cost.** A detoured call makes two more hops each way, or four from a proxy, and one replica carries them all. A sequencer that only the replicas can reach now stays in office, until an operator runs `failover`.
While a frontend is cut off, a standby sends 700 kB a second of probes, and gets as much back. A link that passes heartbeats but no calls is tried again every 3.2 s, which stalls its clients for 350 ms.
`Detoured` is a new message, and `HeartbeatReply` and `Health` have a new field each.

## A second fault within 3.2 s

**Found by:** the simulator, in seed 911141119. **Still open.**

The storm's last failover was for `sequencer_unreachable`. Half a second later the trial cut the new sequencer off from large datagrams, and the leader ignored the standby's complaint, as it must for 3.2 s.
That pause keeps two sequencers from taking turns, so it stays. P5c assumes a cluster that has been healthy for some seconds, but the trial does not wait for that, and was left as strict as it is.
`Standstill.ASecondSequencer…` is expected to fail: its second outage lasts 2.7 s, against 0.4 s after a rest of 4 s.

## A third fault

**Found by:** the simulator, in seed 36876582542902118 at 9f0c80d8. **Still open.**

The first pause has since become 1.2 s, but it doubles, and a session for `no_answers` starts it too. The storm had two views for that reason, at 1.0 and 1.8 s, with a timeout of 120 ms.
By arithmetic the pause then lasts until 7.6 s or later. The trial cut the sequencer off at 2.7 s, both standbys complained from 3.6 s on, and the run gave up at 5.8 s.
P5c assumes a healthy cluster, so no promise is broken. We left both the pause and the trial as they are. `Standstill.AThirdSequencer…` is expected to fail.
