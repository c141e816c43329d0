# One rule for lease time: two candidates, and why neither replaced rule 5

**The problem.** One clock times every lease, and [rule 5](../docs/internals/frontends.md#the-six-rules) slows it on guesses about outages. A missed outage ends leases early, and a false alarm makes every handover late.
A new rule had to keep P5, P7 and P8 as written in at least as many cases.

**The choice.** Rule 5 stays. Its decisions moved from `FrontendDirectory` and `Sequencer` into `src/sequencer/lease_time/`, unchanged.

## The trial

a37cd804 has each candidate, for the simulator only. In all of them the clock still stands while nothing is answered. Each ran the 130 stories about lease time, at 1ddacdcb.
A story is *mended* if it was a known issue and passes, and *broken* if it fails, or its control does.

| in place of the slowdown and the wait for proxies | mended | broken |
|---|---|---|
| nothing | 7 | 14 |
| **a grace** after each outage that the log shows, as long as the outage and at most 1 s | 7 | 14 |
| a grace of 3 s | 7 | 15 |
| **listening:** a lease ages only while its holder's last frontend listens, or has not for 30 s of serving other clients | 7 | 4 |
| **listening by most:** the same, but a silent frontend counts only if most proxies fail. Flapping and missing detours still slow the clock | 6 | 1 |

**A grace loses.** The log goes on through an outage of the proxies, so it shows none, and running holders lose their leases. A grace is also added to every handover after an outage, against P8a.

**Listening wins on the stories, and loses on a case that had none.** A holder that dies together with its frontend cannot be told from one that is cut off. With one proxy of three dead, its lease passed on 30.0 s late, where rule 5 is 5 ms late.
That breaks P8a at every loss of a zone, and at every death of a sequencer that serves clients. The seven mended stories all need most proxies to be down, or a link that blinks.
The case is now `ProxyOutage.AHolderThatDiesWithItsProxy…`.

**Listening by most looked like the one to build.** It pauses only the leases that the outage can harm, so a false alarm delays nobody else. It did not run the new story, but by its rule one dead proxy of three excuses nothing.
The story that it breaks is `ProxyOutage.NoLeaseExpiresIfOneProxyReturns…`, which was not traced. It was not built, for these reasons:

- The trial flatters it. Sequencers and lease machines share memory there, so each knows every client's frontend, even after a power cut, and each tick visits every lease.
  A real one needs that in the log and in snapshots, a clock for each frontend, and an expiry index for each clock.
- The simulator's check of deadlines assumes one clock, and was off for both kinds of listening. The other checkers would have to learn the rule too.
- Rule 5 must stay for cluster version 1, so for one release there would be two rules.

A wrong guess: the first run of listening broke 20 stories. That check was still on, and the 30 s ran while no client called.

## The verdict on listening by most

It loses. The story that it broke was no accident, and new cases at a37cd804 show two faults in the rule itself.

| case | rule 5 | listening by most |
|---|---|---|
| A holder dies with its proxy, one of three (P8a) | 20 ms late | 20 ms late |
| The same, with two of three | 29.0 s late | 0.3 s late |
| A flood with no key overflows the dead holder's proxy, one of three (P8a, D52) | 5 ms late | 30.0 s late |
| Seven of eight proxies die for 10 s, and the survivor's network drops 30, 50 or 70% of 100 holders' datagrams (P7c) | no lease lost in 30 runs | leases lost in 30 of 30 |

In the last case a holder gets one keep-alive through, so its lease ages again at full speed. Three losses later it searches nine addresses that do not answer.
The survivor cannot see those losses, and says that it listens. That is the usual state of a survivor, so the rule fails when it is needed. With no loss it kept every lease.

Each mend brings back a part of rule 5: to distrust the survivors is the slowdown, and to ignore one late proxy is its vote.
By count the candidate still mends six stories and breaks three cases. But it turns late handovers into lost leases, which is the wrong way round, and it could not replace rule 5 at cluster version 1.
So there stays one clock, and [the mends went into it](known-issues-by-cause.md). A second clock only for holders that have reached a sequencer was not tried.

## `late_expiry` on a busy machine

At 2b3d9dc the bench once reported three leases that were 1.0 to 1.2 s late, with no fault injected. These runs used a real cluster on a saturated machine, the peak's mix, and a lease of ten minutes as a gauge of lease time.

| calls a second | both sequencers pause for 60 ms in each 310 | clients that keep reading unrenewed leases | elapsed | lease time | `late_expiry` |
|---|---|---|---|---|---|
| 5,000 | no | no | 44.0 s | 42.0 s | 0 |
| 5,000 | yes | no | 42.7 s | 29.4 s | 0 |
| 25,000 | no | no | 42.2 s | 22.6 s | 0 |
| 5,500 | no | yes | 41.3 s | 39.9 s | 0 |
| 5,500 | yes | yes | 44.9 s | 32.3 s | 61 |
| 5,500 | yes | yes | 38.3 s | 28.1 s | 114 |

Only the last run sampled the slowdown, which was on in 3 of 57 samples. So it explains about 2 of the 10 s that lease time lost, and the pauses about 7.
`ServiceClock` skips the whole of a turn that comes over 50 ms late, while the bench counts each 20 ms in which any answer came. That difference and brief slowdowns both add up over a long TTL.
That is the likely cause of the first report, whose history was not kept. How much of it is the servers' and how much the bench's was not measured, and the violations of `region-zone` were not traced.
