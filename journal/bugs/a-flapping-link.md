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
