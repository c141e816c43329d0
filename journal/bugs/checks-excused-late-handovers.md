# Four checks excused more than P8a does

**Who found it.** A review of the tests at 3615f92.

**How it showed.** It did not. P8a allows a dead holder's lease 100 ms and the length of an outage, and these checks passed far longer delays in silence.

| check | it excused | now |
|---|---|---|
| the steady audit | a whole fault, though clients were served | Only gaps in a probe's answers count. Known delays print `KNOWN` and their entry. |
| the trials' `passesOnInTime` | 4 s | 100 ms and the gaps in a probe's answers |
| the bench's `late_expiry` | dead proxies and slow renewals | Those count in `known_late_expiries`, and the summary names the entry. Its slack is still 1 s, since it sees leases only by chance. |
| the simulator's fleets | 1 s, or a fault's length and 2 s, or 30 s | `AtThePeak.*` allows 100 ms and the spans in which no call was answered. The old bounds stay as ceilings, and are still all that the sweep's small fleets have. |

**What then failed.** These are delays beyond the measured outage.

| fault | real processes | simulated fleet |
|---|---|---|
| most proxies down for 10 s, while the sequencers serve | 10.3 to 12.4 s | 10.3 to 11.3 s |
| most proxies dead for good | 28.7 s | 28.9 s |
| all frontends out of reach for 10 s | up to 0.75 s | 0.8 s |
| slow links | 0.5 and 1.5 s | |
| slow disks | 0.24 s | |
| all replicas paused, crashed or without power | none, at a light load | 0.2 to 0.9 s |
| bursts, lasting overload, backpressure, starved replicas, a lost site | | 0.1 to 0.5 s |

Slow links and the last two rows had no entry, and we have not traced their causes. Twenty of the 42 fleets miss P8a.
The audit's old bound was itself broken by 0.4 s when all proxies were paused. That is the known wait for a search, so the ceiling for proxies includes its 1.8 s.

**A trial whose bug does not show now fails,** after three runs. That at once caught two mistakes in the new handover check.
Its probe renewed with a saved handle, which is refused, so all the time counted as an outage. And a probe that waits for each answer takes slow disks for an outage.
The steady audit had that second mistake too.

**Cost.** None in the product. The bench walks a name's history a second time only if one of its leases was late.
