# A client's own calls silenced its watches and mirrors

**Found by:** an independent test of access control and quotas.

**How it showed.** While four threads read in a loop, the same client's watch and mirror got nothing for 30 s, and no error (W1).

**Cause.** A pull was served only while the connection's bucket was nearly full, and calls could keep it empty.

**Fix.** Pulls are sure of a quarter of the connection's rate (`PullShares`). They still pay from the same bucket, so the total is unchanged, and they stop short of the depth that is kept for keep-alives.

**Test.** `watch_beside_calls.py`.

**Cost.** A client at its rate gives up to a quarter of it to its own streams. A frontend that serves pulls takes 96 KB more.
