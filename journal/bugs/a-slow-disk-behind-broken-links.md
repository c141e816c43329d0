# A very slow disk behind broken links

**Found by:** the simulator, as [seed 940003630](three-slow-seeds.md). Variants of its story showed two more causes.

**How it showed.** One replica is paused, and the sequencer does not hear a second, *hidden* one. So every save needs a disk whose writes take seconds. A standby hears the hidden replica, and could do without that disk.
Yet calls took 12 to 24 s for good (P5b), or nothing was answered at all.

**The wrong guess** was that the leader lacked a rule to compare the disks that each sequencer reaches. That rule was built, and changed none of 32 variants: a leader that hears the hidden replica already sees a stall, and replaces the sequencer.
It was removed. In each failing run the leader itself was in the way.

| cause | rule | test in `Standstill` |
|---|---|---|
| The slow replica leads, and hears neither the hidden replica nor the standby. | It steps down if a much faster follower's `Echo` names a standby that it cannot use. | `ASequencerWhoseOnlyMajority…` |
| A fast replica leads, and does not hear the hidden one. Only a candidate gave way to replicas that a sequencer alone hears. | A leader does so too, if the needed writes take over 2 s. | `ALeaderThatNeedsAVerySlowDisk…` |
| The hidden replica leads, so its votes are lost. It waits six writes before it calls that a stall, but the session lapses after 10 s, and each new one restarts the wait. No call ended in 120 s. | After a second without answers, it steps down in place of opening a session for a sequencer that hears a majority without it. | `ALeaderThatTheSequencerDoesNotHear…` |

**The figures.** The variants cut any of four more links: from the hidden replica to each of the other three, and from the standby to the slow one. Each ran with writes of 3 and 6 s. These are calls that began after the standby had started.

| variants | without the second rule | with it |
|---|---|---|
| a fast replica hears the hidden one (24) | 8 stay at 11 to 24 s | all take 1 s or less |
| none does, writes of 3 s (4) | 12 s | one or two calls in ten take 14 to 27 s |
| none does, writes of 6 s (4) | three take 24 to 41 s, and one over 120 s | one takes 24 to 42 s, and three over 120 s |

So the second rule is a guess with a price. Where it is wrong, it starts an election that needs the slow disk. With the usual backoff of guesses, calls behind writes of 3 s took up to 44 s, so a leader makes this guess only if it remembers no other.
We keep it: it brings service back where a sound majority exists, and harms only groups whose calls already take longer than a lease usually lasts.

## Still open

In the last row, candidates give way to each other in the hope of the hidden replica, and each promise costs a write of 6 s. `Standstill.ElectionsEndThough…` is expected to fail.
No replica knows which peers another hears, so it cannot tell the first row from the others. An `Echo` would have to say that.
