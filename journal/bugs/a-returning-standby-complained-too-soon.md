# A zone's return replaced a healthy sequencer

**Found by:** an independent test of 9f0c80d8 (limits-3).

**How it showed.** A zone with the standby and two of six proxies returned. Within 0.3 s the leader replaced the sequencer, which served the other four, for `sequencer_unreachable`. That happened in one of three returns on separate machines. On one machine it happened in 45 of 45 returns in which the standby's first large datagrams were lost, and in none of 57 others.

**Cause,** from reading the code. `Detour::served_directly` is zero until a probe returns, and `Sequencer::apply_for_session` takes that zero for a count.

## Still open

An unknown count must not pass for zero: a standby that has just regained the replicas should wait for a few rounds of probes. No fix has been tried. `ReturningZone.ReplacesNoSequencer…` is expected to fail.
