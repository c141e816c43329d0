# A sequencer was blamed for an exit that never happened

**Found by** one run of `Access.PrincipalsOutliveARestartOfEveryReplica` in CI (K20), and traced by independent tests (design-1, user-10).

**How it showed.** `status` and the logs said `sequencer_exited`, though no sequencer's process had ended. That sent the operator to the wrong machine.
It took a restart of all replicas while the standby was late by 130 ms, or any outage of over 10 s.

**Cause.** The failure detector took every offer from the session's own address for a new process. Two other cases look the same:

- An election that ends before any offer opens a session with no owner. Its `sequencer_index` is 0 by default, so sequencer 0's first offer counted as an exit. Sequencer 1's offer waited for a timeout, and then counted as `sequencer_silent`.
- A sequencer whose session has lapsed offers itself again.

**Fix.** The session and the offer now state what the detector guessed.
`Session::has_owner()` is false for the first case, and the leader grants the first offer at once. For the second, a grant moves the sequencer's identity by a fixed stride, where it drew a new one.
So `Session::owner_made()` knows the process's later offers. Both cases have the reason `startup`.

| option | verdict |
|---|---|
| The lapsed sequencer marks its offer as `urgent`, with a reason. | An urgent offer outranks a usable standby's. A sequencer often lapses because it reaches no majority, and replicas of 0.5.0 would then choose it again and again. |
| A new reason, `session_lapsed`, or a new field in the offer | Both change released messages, and would have to wait for `finalize`. |
| An offer beside a recent heartbeat is a lapse. | A controller restarts a process within one heartbeat, so this is one more guess. |
| The candidate waits for an offer, up to one timeout. | It would save the second view in this race. But the last session's sequencer offers nothing until it hears of a new session, so with the standby down every restart would wait for the whole timeout. |
| **Identities that move by a stride** | Chosen. No message changes. |

The stride is as safe as a new draw: a process takes a grant only within its own uptime above its present base, and that base is still 64 random bits.
A restarted process is mistaken for its predecessor once in two million times, which only changes the reason that is logged.

**Cost.** None in time. A sequencer of 0.5.0 still draws new identities, so during a roll its lapse is still called an exit.

**Tests.** `Reasons.ASessionWithoutAnOwner…` and `Reasons.ASessionThatHasLapsed…` force both cases in the simulator, and fail without the fix. The test that failed in CI is unchanged.
