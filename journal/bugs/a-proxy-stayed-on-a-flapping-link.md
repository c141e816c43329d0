# A proxy stayed on a flapping link

**Found by:** `Standstill.AProxyKeepsItsDetourWhileItsLinkFlaps`, when a trial change to the frontends' advice moved its timing. It then failed in 3 of 8 seeds.

**How it showed.** A proxy's link to the sequencer was down for 310 ms and up for 102 ms, in turn, and a save took longer than that. The proxy came back from its detour, and then lost every answer for over 5 s (P5b).

**Cause.** A link that has lost a call in eight rounds counts as failed, for 300 ms after each further loss. But a detour also had to wait 300 ms from the end of the link's last silence.
The proxy learns of each loss just as a silence ends, so the two never held together. It left only if the standby's reply fell within the last 10 ms of a silence.

**Fix.** A link that loses every call has had its time, so the proxy takes the detour at once.

**Test.** `Standstill.AProxyTakesADetourOnce…` gives the link a period that keeps in step with the heartbeats. Over twelve lengths and phases of the outage, the longest call took 4.0 to 10.9 s, and now always takes 4.0 s.
