# A flapping link expired leases

**Found by:** the review of deb9149.

**How it showed.** For 20 s the sequencers' link was down for 150 to 450 ms at a time, and up for 30 ms in between. Of 200 running holders, 34 to 194 lost their leases.
One unbroken outage cost none.

**Cause.** Each outage costs up to 95 ms of lease time. A client that is searching for a frontend misses most short moments of service.

**Fix.** Lease time is slow from the second of two outages within a second, until the link has held for as long as it was down, or for a second
(`flapping.h`). Always waiting a second was tried first: a link that blinked once a second then stalled every handover.

**Tests.** `FlappingLink.*`, and `BlinkingLink.*` for the first try.

**Cost.** Outages in quick succession can delay a handover by twice their length. So the simulator's trial of failovers now begins a second after the storm.

## Handovers are later than P8 allows

**Found by:** an independent tester of the core.

P8a adds an outage's length once, and this rule adds it twice. With a link that is down for 400 ms of each second, a lease of 3 s passed on 11 s late, where P8a allows about 2.5 s.
It is a known issue: `BlinkingLink.DelaysAHandoverOnlyByItsOutages` is expected to fail. A sequencer cannot tell a dead holder from one that is still searching, so a shorter wait trades P8a for P7c.

**Two fixes were tried, and failed.** Each passed that test and `FlappingLink.*`. Then 40 holders of 1 s that lose a fifth of their datagrams met 15 outages of 400 or 900 ms, which were 300 or 600 ms apart.

| rule | leases that expired, in the four runs |
|---|---|
| as it is | 0, 0, 0, 0 |
| two outages count only if they are under 250 ms apart | 2, 6, 6, 8 |
| lease time is slow for at most 100 ms after an outage | 0, 1, 0, 1 |

Leases of 3 s survived all three. We keep the rule, since a late handover is better than an expired lease.
Making up the slow time afterwards is not safe: a lease that was granted meanwhile would end while its holder believed in it.

## Short stalls earned almost no doubt

**Found by:** a sweep of `FlappingLink` with outages of 30 to 90 ms that are 10 ms apart. Seeds 8 and 47 of 48 lost a lease, and at 9f0c80d8 so did 4 of 100.

**How it showed.** In seed 47 one holder's keep-alive fell into an outage at every try for 7.5 s. It had no rival, but the horizon passed its deadline (P7c).

**Cause.** A stall raised doubt for as long as it had been *seen* to last, up to 210 ms. A sequencer sees one only after 50 ms, and those 50 ms used up doubt as if they were calm.
So a stall of 60 ms earned 10 ms. But the holder's pauses grow over all the stalls together, to 200 ms.
The [guess](../yielding-to-the-voters.md#two-silent-sequencers) that the fault was in lease time was right. Each needless failover had hidden it for a moment.

**Fix.** The second of two stalls within a second earns the whole 210 ms, however short it is.
At first a spell of lost batches did too. One such moment soon after a failover then made a handover 0.26 s late in `lost-sequencer`, where 0.1 s are allowed. Those keep the old rule.

| outages; the time between them, in ms | seeds that lost a lease, before | after |
|---|---|---|
| 30 to 90; 10 | 4 of 100 | 0 of 300 |
| 30 to 90; 3 | not run | 0 of 20 |
| 60 to 180; 30 | 0 of 40 | not run |
| 15 to 45; 10 | not recorded | 5 of 20 |
| 15 to 45; 3 | 40 of 40, of which most lost 10 to 21 of 40 leases | 9 of 20 |

**Test.** `FlappingLinks.CostNoLeaseWhoseHolderMisses…` drops all of one holder's datagrams, so it needs no lucky seed.

**Cost.** After two stalls of over 50 ms within a second, a dead holder's lease can end up to 210 ms later.

## Still open: outages that are too short to notice

If no outage lasts 50 ms, the sequencer sees a stall only by chance, and the last two rows remain. To the holders such a link is one that loses 75 to 90% of their datagrams.
Two remedies were considered, and neither was built:

- A stall could count from 30 ms. Replicas ping every 20 ms, so a busy machine would then keep an idle cluster in doubt, and watchers would hear of expiries late.
- The sequencer could count the pings that it misses. That is one more sensor, and it needs runs on real, loaded machines.

`FlappingLinks.CostNoLeaseThoughEachOutage…` is expected to fail.
