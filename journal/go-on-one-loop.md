# The Go client runs on one loop

**The problem.** At 2b3d9dc each Go lease had two goroutines that woke every 100 ms to notice a suspension, and eight timers. So 10,000 leases of 10 s cost 1.4 to 1.8 cores.
Each call took its write number and made its datagram on its own goroutine. The first caller of a batch therefore sent alone, and the
rest had to keep [their distance](../docs/internals/protocol.md#retries-and-overload) from that datagram: by the rule, some 3.5 ms for each batch of 128.

**The design** (1c2a2793).

- The session is a state machine under one mutex, with a heap of deadlines behind one runtime timer. Whoever brings an event does all the work that follows from it.
  So the receiver sends the next batch at the last answer, before it wakes any caller. There is no sending goroutine, and a call has no context or timer of its own.
- Leases and waits sit in [keep-alive groups](keep-alives.md). A seat is an object that belongs to one occupant, so an answer cannot be taken for a later occupant's.
  Plain renewals, for a cluster without keep-alives, are tasks of the same loop. The lanes for polls stay for such a cluster, as in C++.
- A lease gets a context only when its user asks for one. One sentry for each client cancels those contexts. It keeps what [busy-go](bugs/busy-go.md) found necessary:
  eight spare alarms, and no mutex before the cancellation. A renewal stores one number, and sets no timer.
- The loop and the sentry each read the clock every 100 ms while they have work, which is how a suspension is noticed.

**Figures.** They come from `clients/go/internal/costs`, against five replicas on one machine, with quotas lifted. The run had 16 cores of a machine whose load was about 50 on 32. Each is one run.

| | 2b3d9dc's design | one loop |
|---|---|---|
| `hold 10000 10s`: cores; MB; goroutines | 1.44; 165; 20,005 | 0.018 (0.013 on two cores); 9; 3 |
| `hold 100000 5s`, default quotas, all replicas paused for 1 s | not run | no lease in doubt; 0.13 cores; 56 MB |
| `wait 2000`, on two cores | not run | 0.024 cores; all served 161 ms after the first release |
| `calls 512 10000`, journals on disk: acquires; renewals; releases a second | 10,800; 7,500; 13,300 | 22,600; 27,700; 31,800 |
| the same, with 200,000 calls | not run | 23,700; 37,800; 31,000 |
| journals in memory (10,000 calls before, 100,000 after) | 11,800; 17,100; 19,500 | 39,300; 60,000; 58,200 |
| CPU for each of those calls, us | 150; 129; 77 | 22; 15; 16 |
| `hold 1000 3s` while the cluster is finalized: calls a second, before and after | | 1,004 and 8; no lease in doubt |

The loop and the groups were built together, so each one's own gain is known only from the last row's cluster: without groups, 1,000 leases of 3 s took 0.019 cores on servers of 2b3d9dc, where the guide had recorded 0.4.

**The target of 100,000 writes a second was missed.** A client has one batch of 128 out, so that rate needs a batch every 1.28 ms. With journals in memory a batch of renewals took 1.8 to 2.0 ms. The receiver
worked for 0.7 to 0.8 ms of that, some of it after the next batch had left. The rest was the service. No run had a quiet machine. To gain more, a client needs more than one batch out, and
that rule belongs to [flow control](flow-control.md) in every language.

| smaller change | result |
|---|---|
| Calls and answers without reflection | Kept. The dispatcher's share of a batch fell from 235–277 us to 191–210, in three runs. Letting the dispatcher read answers in place (d206c261) gave 49,000 to 72,000 writes a second beside 40,000 to 68,000, in one run. That is within the noise, so the fast path stays inside the codec. |
| Waking callers from another goroutine | Dropped. Three runs gave 23,000 to 50,000 writes a second, and three without it 26,000 to 53,000, at a load of 137. |
| Calls that were never sent count as new once every sent call is answered | Kept, and not measured alone. Otherwise each keep-alive with joins would hold the next batch of acquires back for 3.5 ms. |
| Raw system calls for the clock | Kept, and not measured alone. A reading is four of them, and readings are 15% of a call's CPU. Go offers no way into the vDSO for these clocks. |

**A mistake.** Two renewals of one lease that fell due in the same event both became urgent, because the first had not left the window yet. `TestALaterRenewalFallsDueOnlyWhen…` showed it.

**Not solved.** Renewals still [starve beside a crowd](bugs/busy-go.md#renewals-starve-still-open), since the receiver waits in the run queue. A timer could read the socket itself, but Go may preempt that
timer's goroutine while it holds the loop's mutex. This was not built.
