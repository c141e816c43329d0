# A failover forgot that the holders were silent

**Found by:** an independent test of 9f0c80d8 (record-2).

**How it showed.** Every holder was cut off for 10 s. If the sequencer was killed in that time, or paused for 200 ms, all 40 leases expired (P7c, X28). Without the failover none did.

**Cause,** from reading the code. Only the sequencer that stamps counts the connections that renew. Its successor has counted none, so `Doubt::misses_crowd` misses nobody.

## Still open

Doubt must outlive a session. No fix has been tried. `UnheardHolders.KeepTheirLeasesThoughTheSequencer…` is expected to fail.
