# Random lasting faults

**Found by:** the simulator's sweep.

The sweep's trials make one kind of trouble at a time, and missed standstills that need two or three. [This trial](../../docs/internals/simulator.md#random-lasting-faults) spares only what P5 needs.
It finds [stranded-clients](stranded-clients.md), [disk-that-cannot-vote](disk-that-cannot-vote.md) and [hung-leader](hung-leader.md) by itself. With those mended, it found these.

| how it showed | cause | fix | test |
|---|---|---|---|
| The majority needed a slow disk, and every election or view was given up before that disk had written. | A replica with a fast disk was heard, but kept rebooting or was far away. Patience was a guess, and the same wrong guess each time. | Candidates and new leaders wait for the slowest disk for up to as long as the outage has lasted. | `Standstill.AFastReplicaThatKeepsRebooting…`, `…AFastDiskThatIsFarAway…` |
| A replica that kept crashing kept standing for election, and overrode those that could win. | A restart erased its backoff. | A leader or candidate that restarts backs off. | `Standstill.ABareMajorityWithASlowDisk…` |
| A sequencer that crashed every 20 ms got all of 550 sessions. | The standby was 60 ms from the leader, so its offer always named the session before. | For 1 s the leader waits for such an offer. | `Standstill.ASequencerThatKeepsCrashing…` |
| A leader that heard only a sequencer that kept crashing gave it 680 sessions. | An exit never counted against the leader. | After 1 s without an answer it steps down. | `Standstill.ALeaderThatHearsOnly…` |
| Clients could use only one sequencer, and the leader only the other. The two took turns for ever. | The leader blamed the sequencer for each stall. | Their calls take a [detour](stranded-clients.md). And a leader that stalls after it has chosen the standby which found none steps down. | `Stranded.ALeaderThatCannotWorkWith…` |
| Calls took 17 s under a leader with writes of 1.2 s, which was cut off from one of two followers. | The rule for a slow disk needs a majority of followers. | Replicas that only a sequencer hears count too, once in 64 s. | `Standstill.ALeaderWhoseDiskIsSlow…` |
| The same leader renewed its view, and waited 14 s for promises that it could not hear (seed 8004338). | That rule was only a leader's. | A candidate follows it too. | `Standstill.ACandidateWhoseDiskIsSlow…` |
| Elections failed for ever (seed 8004702). | One replica had the best log, and got no requests for it. Its promise was among the first in every election. | A candidate that failed to fetch a log next stands without that promise. Any quorum is as safe. If that replica was needed, this costs one more election. | `Standstill.TheBestLogIsPassedOver…` |
| A running holder's leases expired at a proxy that lost 70% of its datagrams (seed 8004415). | Another of the three proxies was far away, so the lossy one had the median round trip, and stayed listed. | A proxy that gets replies much more rarely than the median is not listed. | `Stranded.AProxyThatLosesMost…` |

**Cost.** Beside a slow disk, an outage that takes several elections can last about twice as long.

At first all of an outage earned that patience, even if no view was tried in it. After 30 s without a sequencer, a faulty standby then stayed for 10 s, where deb9149 replaced it in 0.3 s.
Now each view can only double the patience, and add a second, so it stays for 1.3 s. `Standstill.AnOutageWithoutElections…` failed before.

## Results

Of the 1,800 seeds from 7,000,000, 21 failed at deb9149. Two failed afterwards, and one of those, 7000438, led to the fourth fix in the table.

The other, 7000464, was of [clients that reach only the standby](stranded-clients.md).

The seeds from 8,000,000 were fresh. For deb9149, this trial and the stricter `larger_than()` were added to its simulator.

| code | seeds | never served again | a call took over 10 s | a running holder's lease expired |
|---|---|---|---|---|
| deb9149 | 5,000 | 32 | 19 | 6 |
| 0053776 | 5,000 | 2 | 1 | 1 |
| with detours | 5,000 | 0 | 0 | 1 |

Seed 8003558 was of clients that reach only the standby, and the table of fixes has the other three of 0053776. The last run was made before the fix for lossy proxies, whose seed is its one failure,
and before two small corrections. A new kind of message also changes which kind some seeds lose, so its faults are not quite the same.

The review of deb9149 left seeds 20103, 50257, 90505, 300395, 310059, 310167, 310481 and 340248 failing in its draft of this trial. All pass at 7e52f1d.
The draft also took a mode, so the same seeds need not draw the same faults, and that does not show that each of those cases is mended.

## After the detours

The detours, as they first stood, failed none of 3,800 seeds from 9,100,000. [Their review](review-of-detector.md#a-reading-of-the-detours) then made four fixes. Of the 5,000 seeds from 9,200,000,
the first half ran with three of them, and two failed. The second half ran with all four, and none did.

- In 9200516 a running holder's lease expired. That led to the fourth fix, with which it passes.
- In 9202381 a call took 17 s. The leader got no large datagrams, and the majority needed a disk of 124 ms. [That is mended](losses-behind-a-slow-disk.md).

## Beside a slow disk

Of the 400 seeds from 9,400,000, two had a call that took over 10 s. Both fail at 5ddd7f5 too. In both, every sound majority needs a slow disk.

- In 9400154 the leader's disk begins to take 8.6 s, and the needed one takes 258 ms. The next two views each come after 2.5 s. Then two faulty replicas stand, and that election is given up only after 4.8 s. The call takes 14 s.
- In 9400336 one sequencer keeps crashing, and its large datagrams are lost. The leaders go back to it again and again, through 25 views. The call takes 15 s, or 29 s with only the 11 faults that it needs.

Their [three causes](failovers-beside-a-slow-disk.md) each have a story that needs no particular seed.
