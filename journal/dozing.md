# An idle cluster's CPU

**Dozing has been removed.** It touched every timeout, and saved a fifth of a core on an idle machine. The aim is
now 30% of a core for a whole local cluster. What follows is the record of how dozing worked.

The aim is a tenth of a core. On a busy machine our first version used 42% and 33%, and 21% with half as many
controller probes and the journal through io_uring. Nothing spins, but a wake-up costs about 100 us in our virtual
machine (89 us for a Python loop that only sleeps), and heartbeats, syncs, ticks, the standby's offers and the
controller's probes made 2,000 to 3,000 a second. No one of them was even half, so all had to slow down, and the
timeouts too.

- *Longer intervals always:* heartbeats every 50 ms and ticks every 100. It gave 6%, but a failure timeout of
  400 ms, under load too.
- *Each message says when the next will come.* Only reasoned about. Timeouts are used in some twenty
  places, and each would have to cope with the change of pace.
- *The replica's time runs slower.* Kept. It already has a time of its own, which stops while the process
  is paused. Slowing that stretches everything alike, and silence that began while dozing counts for little
  after waking.

| `tidelock up`, all processes, over 5 s | before | dozing |
|---|---|---|
| on a busy machine | 20 to 29% of a core | 8.0% |
| on a quiet one | | 4.9%; 6.4% once servers [stay awake for a request](one-client.md) |

The stalls at the peak did not change: 15 ms after a kill and 56 ms after a freeze, one run each.

**The price.** A sequencer that freezes while the group dozes is replaced after 250 ms, not 50. An expiry
that nobody asks about is recorded up to 90 ms late, not 20.

**What went wrong.** The first version dozed after a second, and so never did: the monitor reads through
the log every second, and the sequencer itself read the quotas four times a second. Now it takes 100 ms,
and quotas are read only after a call. The simulator then showed that a dozing group was slow to replace
a leader with a slow disk (28 of 4,000 seeds failed), so a stamp that waits wakes it. A story showed
that after waking, the standby's last offer could be stale, so the leader wakes the standby too.
