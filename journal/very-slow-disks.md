# Sessions lapse faster than very slow disks can uphold them (open)

**How it shows.** Every write takes 6 s on all disks. Nothing is answered until they recover, against P5. At deb9149, before sessions lapsed, calls took three writes.

**Cause.** A session lapses 10 s after the last saved slot was stamped (`nopaxos/lapse.h`). That slot is up to two writes old when the next is saved.

**Tried.** It was three writes, since ticks stopped once 32 were unanswered, and so disks of 4 s lost their session. A tick now follows every 500 ms however many wait, which moves the limit to 5 s.
To remove it, replicas would have to uphold a session without writing. The lapse keeps tokens rising through an accepted loss, which matters more, so that was not attempted.

**Measured** in the simulator, also after a crash of the sequencer or the leader: with writes of up to 4.5 s a call ends within 21 s, at 4.9 s within 34 s, and at 5.5 s not in 200 s.

**Test.** `Standstill.DisksThatStallTogether…` passes. `Standstill.DisksThatAllTakeSixSecondsStillServe` is expected to fail.
