# A burst that kept being lost delayed a proxy's other calls

**Found by:** the simulator, in seed 930099552 of 6e4b9bf. It fails with the same figures at 7e52f1d.

**How it showed.** In `large-datagrams-lost`, a fleet was normal after 0.6 s, where the bound is 0.5 s. Its p99 was at most 66 ms in any 100 ms. No belief lapsed, and every call completed.
The frontends were only 50% busy, so this is not one of the [overloads](failovers-in-overload.md#the-failing-seeds).

**Cause.** One proxy's link to the sequencers dropped datagrams of over 300 bytes. 63 ms later a client sent it 23 renewals at once, which made a `Forward` of over 1,000 bytes.
The proxy packs lost calls together again, and fills the datagram with newer ones. So it lost some 300 such `Forward`s a second for 1.2 s, and other clients' calls with them.
The burst's own client moved on, and had its answers after 480 ms. Most others stayed: their small calls were answered in the end, and a proxy that gets no replies to its heartbeats has no new route to give.

**Fix.** Calls that have been lost twice share no `Forward` with newer calls. The burst itself is not cut into pieces, which would add many datagrams in every overload. Its client moves on, as before.

**Cost.** At most one more datagram in each round that repeats such a call.

**Test.** `LossyProxy.ABurstThatKeepsBeingLost…` forces the burst. Before the fix, 6 of 199 other clients' calls were caught in it. The seed no longer showed the bug, and is an ordinary test.
