# `wait-healthy` approved a link that had broken before it began

**Found by** an independent reading of the tests' history: 432e4022 had made two tests wait until `status` showed the fault.

**How it showed.** Straight after a firewall rule had cut a standby off, `wait-healthy` exited 0 (D45), in each of three kinds of cut.

**Cause.** A server reports a link as working for `Timing::outage` after its last proof, which is one second by default.

**Fix.** The command lets those proofs run out before it first asks.

**Cost.** `wait-healthy` takes at least a second.

**What that left.** With a raised `failure_timeout`, a proof lasts twenty times that timeout, and the command still waited one second. To wait it out would add 20 s to each step of a rolling restart at a timeout of 1 s.

**The second fix.** Each server reports the age of the oldest proof that it counts, and the command waits until it is older than that itself. Links are tried ten times a second, so that adds no wait for them.
A sequencer reports at least six timeouts, for which a silent proxy stays listed. A server of 0.4.0 reports no age, so beside one the command waits the whole twenty timeouts of its own file.
We had hoped to drop the first second too, but the sequencers that a replica hears, and the sequencer's stall, have windows of their own.

**Test.** `standby_on_a_detour.py` and `standby_large_datagrams.py` now run the command straight after the fault.
