# Overload ends by itself

**The problem.** At `6b045708` an overloaded cluster served less than it could, and did not drain. `region-zone` completed
[32 to 40%](a-generator-that-keeps-up.md#beside-the-whole-cluster-2-us-was-missed), with thousands of `late_expiry`. [The rules](../docs/internals/frontends.md#overload) came from four separate causes.

**Method.** Each figure is one run. The *ladders* are `ladder-shared.toml` and `ladder-lone.toml` with `--workers 12`, on 18 cores of a very busy machine.
Both proxies and two busy loops were pinned to one core, so each proxy had a quarter of it. *Quiet* runs had 32 virtual cores to themselves.
The frontends' counters are from `tidelock status --json`. Rates are in thousands a second.

## A shared connection opened every call

Rule 2 bounds what one client has out, and a socket of `region` has 17,800 clients. Each open call draws a copy and a deferral every 200 ms, whether it is queued or refused.
After 5 s it draws a `Resolve` too. So the backlog's upkeep took the capacity that should have drained it.

| `ladder-shared`, offered | 140 | 280 | 420 | 700 | 70 again | never completed |
|---|---|---|---|---|---|---|
| before: operations completed | 140 | 173 | 235 | 228 | still 3.5 s late after 7 s | 43% |
| calls; copies | 139; 50 | 185; 390 | 220; 380 | 240; 350 | 220; 420 | |
| with a window: operations completed | 140 | 274 | 352 | 485 | normal after 6 s | 2.5% |
| calls; copies | 140; 47 | 264; 80 | 297; 50 | 312; 53 | 312; 68 | |

Operations exceed calls because waiting renewals merge. Before, the frontends still took 220,000 calls a second when only 50,000 operations completed. We take the rest for `Resolve`s and late grants' releases.

| option | |
|---|---|
| A shorter backlog at the frontend, or last in, first out there | Only reasoned about. A refused call is copied as often as a queued one, and a frontend must answer each lane in order. |
| One copy stands for all of a connection's deferred calls | Only reasoned about. The calls would still time out after they had left, and a frontend drops a call that has had no copy. |
| A window from the connection's own latency | Only reasoned about. It would learn its own queue. |
| **A window from the rate of answers, the advice and the least round trip** | Kept. The other requests wait in their clients, unnumbered. |

Only the bench shares a connection today. The gateway has one for each identity, and so does Go, which therefore lacks this rule.

**Wrong guesses.**

- The least round trip was at first that of the connection's whole life. A socket that is read 1 s late then stayed at 512 calls, and `Resending.AClientThatIsBehind…` timed out.
- Urgent and ordinary calls at first had separate lines, each in order of arrival. A quiet `capacity`, whose generator was 4 to 9 s late, then **lost 17,492 live leases.**
  A host's urgent share is smaller than its ordinary one, so due renewals had the longer line. Now they go by their deadlines, and hold the ordinary calls back.
  They must then also get the ordinary window, or the late reader's other calls starve.
- The window raised the copies of `Resending.AFrontendThatPauses…` from 1.57 a call to between 1.65 and 1.73. A shared connection now sends no copies for one wait after its frontend resumes.
  That gave 1.50, but raised p99.9 there from 41 to 71 ms.

## A full socket dropped keep-alives like anything else

Clients with a socket each never collapsed, since their batches grow. But they nearly cost the holders their beliefs.

| `ladder-lone` | completed at 200 offered | least belief left | `late_expiry` |
|---|---|---|---|
| before | 188 | 69 ms | 72 |
| with shedding | 184 | 1,696 ms | 45 |

| option | |
|---|---|
| Read everything, and drop in the frontend | [Tried before](flow-control.md#servers-that-are-starved-of-cpu), in vain. The kernel's part of a read is most of its cost. |
| A second socket for urgent datagrams | Only reasoned about. It costs a system call in every turn, and reorders a connection's datagrams. |
| **A socket filter, attached while the socket is half full** | Kept. It costs nothing in the calm. The mark is the counter's lowest bit, which release 0.2 ignores. |

Three more changes followed those runs, and were not measured apart.

- Drops were at first excused only if the socket never passed three quarters. Linux frees a busy UDP socket's room a quarter at a time, so now the share of the time that it is full counts.
- A socketful was counted as if each datagram took 512 bytes, and a full one takes 2,304. By calculation, a proxy of `region-zone` therefore called itself late with a queue of 35 ms.
  That is the likely cause of that workload's `late_expiry`.
- Most clients of an overflowing socket are searching, and each drew a deferral just before its answer: 45 for 120 calls. A frontend that is behind no longer sends those.

## After an outage every client sent its whole backlog

| `narrow-outage` at 0.4 of its rate, busy machine | p50 under 50 ms, after the outage's end | never completed |
|---|---|---|
| before | 12 s | 2.2% |
| stale requests wait for spare capacity | 4.5 s | 4.8% |

That cluster has about a quarter to spare. We take the remaining 4.5 s for renewals by hand that fell due in the outage, which are urgent.

| option | |
|---|---|
| A third priority at the frontend | Only reasoned about. Stale calls would hold write numbers, and draw copies and `Resolve`s. |
| Every request is stale after 500 ms | Only reasoned about. A burst's calls, which all complete today, would time out, and a client's own long queue would be reordered. |
| The client judges spare capacity by its latency | Only reasoned about. After a failover to a slower quorum, its backlog would time out at an idle cluster. |
| **The frontend says `Crowded`, and only an answer that took 1.5 s makes requests stale** | Kept. |

## Hellos

Backoff in the client alone cannot tell a busy frontend from a dead one, so it would delay every client that starts during an outage. It also leaves the frontends idle at the end.
A busy frontend therefore gives appointments, which cost it one time for each key.
The price: a runner that floods hellos can make new clients of its own key wait 8 s.

In these runs all clients start at once, each with its own address and handshake, and acquire one lease. Two hundred holders of 3 s run beside them, and none lapsed.
Release 0.2 took 130 s for a million, on a busy machine with two proxies.

| clients | frontends | all hold after | datagrams for each | slowest renewal | |
|---|---|---|---|---|---|
| 300,000 | 2 proxies, 2 sequencers | 10.2 s | 32 | 142 ms | busy machine; 10,000 a second at each would take 7.5 s |
| 1,000,000 | the sequencers' 16 | 15.0 s | 7 | 244 ms | quiet; the 12 generators were full, and up to 2.8 s late |
| 1,000,000 | 6 proxies, 2 sequencers | 18.7 s | 22 | 346 ms | quiet; the frontends and 16 generators were full; 12.5 s is the least |

The first run showed that a late generator makes up for its missed tries, four at a time. So a client that has never been welcomed now backs off by a random part of its lateness.

## The workloads

These are quiet runs, with the measured time cut short. The first column has the rules above, without the corrections of the wrong guesses. The second also has the two changes below, and proxies with a sending thread.
No run had a violation. Only `narrow-outage` had lapsed beliefs, which its outage excuses.

| | earlier runs | first | second |
|---|---|---|---|
| `outage`: normal after its end | | 0.7 s | |
| `overload`: the same; worst datagrams an operation | | 0.2 s; 1.69 | |
| `narrow-outage`: normal after its end; never completed | | | 5.1 s; 9.0% |
| `capacity`: never completed; live leases lost | 1.5%; 2,152 | 20%; 17,492 | 20%; 0 |
| `region-zone`: never completed; slow; stall | 60 to 68% | 7.7%; 18.5 of 26 s; 38 ms | 2.5%; 16.2 of 28 s; 20 ms |
| `region-burst`: never completed | 4% | 3.5% | |
| `region-herd`: never completed; slow | 18% of 50 s; 13.7 s | 18% of 34 s; 11.0 s | 16% of 32 s; 10.0 s |

The three faults of `region` still miss their targets, for lack of capacity on one machine.

- `region` is full at about 1.05 million calls a second, so a burst of two million cannot be completed.
- In `region-zone`, p99 was 22 ms two seconds after the loss. The slow time is mostly the warm-up's backlog and the zone's return, when 300,000 clients register and acquire. The leader's execution thread was then 97% busy.
- `capacity` completes fewer operations than before, since more now time out in their clients. Its generator is full, and 4 to 10 s late.
- In `region-herd` the execution thread is full at 200,000 calls a second. Half of its samples were the sweep of the dead fleet's leases, which expire one to a run of rows.

**The sweep** now fetches eight due runs together, and their names. In a loop over the lease machine alone, 300,000 scattered expiries a second took 0.29 of a core, against 0.43.
With 600,000 acquires beside them it took 1.5 cores, against 1.7. Fetching ahead gave about 15%, and an iterator over the bounds the rest. We had expected twice the gain. So the herd needs more than one thread has.

**The sequencer's window** held 40 ms plus twice the session's shortest save. Syncs of 40 ms therefore narrowed it in each period, down to its least. A queue drains steadily, where slow syncs make pauses,
so pauses in two periods in a row now widen it. Only the model in `window_test.cc` shows this change by itself.
At first every pause counted. The simulated `burst-6` then passed a dead holder's lease on after 1.24 s, against 0.38 s now that a pause must last 20 ms.

## Outages and faults

These are quiet runs of `24347350`, one each. The outages are `outage.toml` with other lengths, and the measured time ends 3 or 4 s after them. No run had a violation or lost a lease.

| | normal after its end | |
|---|---|---|
| an outage of 1 s | 0.4 s | |
| of 5 s | **1.6 s** | 1.5% never completed |
| of 40 s | **over 4 s** | From 1 s on, p50 was 21 to 34 ms while the backlog drained. It was 7 ms in the last half second. |
| `crashes` | | stall 21 ms; **recovery 3,200 ms,** which was not traced |
| `freezes` | | stall 58 ms; recovery 500 ms |
| `narrow-burst` | | at worst 1.25 datagrams an operation |

On the busy machine, at 0.4 of the rate, the three outages took 1.6 s, over 4 s and over 4 s.

**Still open.** Stale requests get more than the spare capacity, since fresh calls beside them take over 20 ms. Four for each answer may be too many.
The frontends also held 822,000 units at the end of the long outage. By our reading, each promoted renewal ends its client's batch, so the next batch leaves during the outage, before it can become stale.
