# A zone's return replaced a healthy sequencer

**Found by:** an independent test of 9f0c80d8 (limits-3).

**How it showed.** A zone with the standby and two of six proxies returned. Within 0.3 s the leader replaced the sequencer, which served the other four, for `sequencer_unreachable`. That happened in one of three returns on separate machines. On one machine it happened in 45 of 45 returns in which the standby's first large datagrams were lost, and in none of 57 others.

**Cause,** from reading the code. `Detour::served_directly` is zero until a probe returns, and `Sequencer::apply_for_session` takes that zero for a count.

**Fix.** The count is now unknown until a probe returns, and a standby does not complain of an unknown count. It becomes zero only once a majority has kept returning the standby's own probes for the frontends' timeout, while the sequencer returned none. That rule already said when the silence is the sequencer's fault, so no timer is new.

**Test.** `ReturningZone.ReplacesNoSequencer…` was expected to fail, and passes.
