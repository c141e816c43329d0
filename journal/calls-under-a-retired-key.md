# Calls under a retired key ran after the retirement

**How it showed.** A proxy that the operator's configuration lacked was silent for a few seconds, so `retire-cluster-key` exited 0 without it. A thief called it under the old key.
When the proxy was back it forwarded those calls, and the thief's new principal was made. That breaks D50.

**Found by:** [the review of the keys' fixes](review-of-keys.md).

**Cause.** Only the frontend judged a call's key, once, by what it knew then. Dropping its queue on hearing of the retirement is too late, since it may send first.

**Fix.** The sequencer judges too, and a retirement always waits for the sequencers. A `Forward` names the oldest key that its calls came under, and a sequencer drops one whose key is retired, as if it were lost.
The sequencer's next datagram tells the frontend of the retirement. The frontend then forgets that key's calls, and forwards the others again.
A sequencer's own frontends now follow the same word as a proxy's.

**Tests.** `Rotation.AProxyThatWasBrieflyAway…`, with real processes, in place of a unit test of the seal, which cannot tell a call from a heartbeat. `Sequencer.StampsNoCallThatCameUnder…`, `Forwarding.OfAForwardThatARetiredKey…`.

**Cost.** One to five bytes in each `Forward`. In a retirement that cuts off active clients, calls that share a `Forward` with theirs are forwarded twice, or on a detour until the standby has the file.
