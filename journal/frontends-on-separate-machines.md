# Frontends on separate machines

**On calm hosts, eight proxies carried 250,000 operations a second for five minutes at a p99 of 22 ms, and the loss
of a machine was slow for at most 0.3 s.** No run that was checked had a violation or lost a live lease.

**Several targets were missed.** The p99 was 3.5 to 4.2 times the p50, not 3. The loss of a site was not always
over within 1 s. And in the second half of the hour other tenants took one or two of the four cores of some
machines. Runs at 400,000 a second then often failed, and **beliefs lapsed in seven runs that were overloaded.**
The later commits ran only on those noisy hosts, and [may be worse there](#capacity-500000-a-second-or-more) than earlier ones.

## Method

Virtual machines of 4 cores, about 0.7 ms apart, whose traffic goes through tunnels on their own cores. The MTU
is 1500, and every machine loses 1% of what it sends. There are five replicas, two sequencers, eight proxies
unless it says otherwise, and 10 or 12 load machines (29 for the runs with 16 proxies, and most runs of capacity). The load is the 30,400
clients of `narrow-peak.toml`, 250,000 operations a second over a million leases, through
[`bench-merge`](../docs/internals/bench.md#an-existing-cluster-and-several-load-machines). Every run has a fresh cluster.

- A **slow** stretch is one in which each 100 ms has a p99 over 50 ms. Operations count where they were due.
- A **burst** triples the runners' rate for 2 s, to 690,000 a second in all.
- A **loss** is a partition that drops all of a machine's traffic. A **pause** is SIGSTOP of its servers.
- For **sites**, the round trip between any two is 5 ms. One site has the leader, a follower, the sequencer that
  stamps and two proxies, and no clients.

**The hosts were noisy.** The **stolen** figure is the most that any one machine lost to its host, in percent of
a core, over 5 s of the run. It moved p99 more than most of the designs did. Processors differ by up to a factor
of two between machines. We had two sets, A and B, and ran the variants of one comparison alternately on one set.

Some runs have no result because of our schedule: about a dozen had not set up by their start, and three were
stopped before they were checked (one of five minutes, and 16 proxies at 500,000 and at 750,000 a second; the
last two may have been overloaded). A few more were cancelled to change the commit. Every other run is below,
but for a first trial of 15 s and one more at 8e5134d with the larger window (p50 / p99 of 5.0 / 16.2 and 5.6 / 14.8 ms).

## The targets

Unless it says otherwise, a run completed every operation and no belief lapsed.

### Five minutes: p99 at most 25 ms, and at most 3 times p50

| commit | p50 / p99 / p99.9, ms | p99 / p50 | datagrams an operation | stolen |
|---|---|---|---|---|
| 7ef1770, with the window of 7da7828 | 6.3 / 22.3 / 50 | 3.5 | 1.07 | 24 |
| the same | 5.8 / 22.3 / 49 | 3.9 | 1.07 | 42 |
| a16972f | 8.6 / **36.4** / 82 | 4.2 | 1.06 | 80 |

**25 ms was met twice in three runs, and the ratio never.** In the first two, the median 100 ms had a p99 of 16 to 17 ms,
2.7 times its p50. The rest comes from 28 and 36 slow stretches, most of 0.1 or 0.2 s. In the third run a real-time thread
on each core logged when it woke late. Stalls of 15 to 49 ms coincided with some slow stretches, but with fewer
than half. So the hosts explain a part of the tail, and we do not know the rest.

To see whether a16972f was worse, we alternated it with e8c1fa8 for 10 s each, over 200,000 leases. At this rate it was not. As p50 / p99 (stolen),
e8c1fa8 had 27 / 83 (140), 19 / 53 (117) and 12 / 42 (95); a16972f had 30 / 86 (160), 8.8 / 39 (117) and 8.0 / 22 (28).

### Lost machines and pauses: normal within 0.5 s

**Met**, in seven runs of 45 s. The three losses add up, and heal together. Each cell is the slow stretch in seconds.

| | 8e5134d | e8c1fa8 | a16972f |
|---|---|---|---|
| loss of the sequencer's machine | 0.2 | 0.2, 0.2, 0.2 | see below, 0.2, 0.3 |
| then the leader's | 0.1 | 0.2, 0.1, 0.1 | 0.1, 0.3, 0.3 |
| then a proxy's | 0 | 0.2, 0.1, 0.1 | 0, 0, 0 |
| the sequencer pauses for 30 ms | 0 | 0.1, 0, 0 | 0.1, 0.1, 0 |
| for 100 ms | 0.1 | 0.1, 0.1, 0.1 | 0.1, 0.1, 0.1 |
| the leader pauses for 30 ms | 0 | 0.3, 0, 0 | 0, 0, 0 |
| for 100 ms | 0.1 | 0.1, 0.1, 0.1 | 0.1, 0.1, 0.1 |
| a proxy pauses for 100 ms | 0.1 | 0.1, 0, 0 | 0, 0.1, 0 |
| for 30 ms | 0 | 0, 0, 0 | 0, 0, 0 |
| stolen | 9 | 90, 27, 31 | 120, 123, 53 |

The worst p99 of these was 172 ms. No pause of 30 ms caused a failover. Each run also had two to five slow stretches of
up to 0.3 s with no fault. In the first run of a16972f the sequencer's machine lost more than a core to its host.
The group was slow, with a p99 of up to 1.2 s, from before the measured time until that sequencer was replaced
a second into it. So the planned loss hit a standby.

### Burst and cold start: normal within 1 s

| | commit | slow afterwards, s | worst p99, ms | stolen |
|---|---|---|---|---|
| burst | 8e5134d, with the window of 7da7828 | 0.1 | 367 | 31 |
| | a16972f | 0.7, 0.7 | 1,169, 1,211 | 123, 122 |
| | a16972f | **to the end: 15,706 not completed, 14 beliefs lapsed** | 8,764 | 191 |
| | 8f08362 | 0.2 | 599 | 155 |
| cold start | e542b02 | 0 | under 50 in the first second | 66 |
| | a16972f | 0, 0, 0 | 45, 36, 40 in the first second | 151, 136, 146 |

**The cold start was met. The burst was missed once.** That run was slow before its burst began: the sequencer's machine
was losing 1.7 cores, the leader's 1.2 and a proxy's 1.9. The cold starts had stray slow stretches later, of up to 0.6 s.

### The loss of a site: normal within 1 s

| commit | p50, ms | slow after the loss, s | worst p99, ms | stolen |
|---|---|---|---|---|
| e8c1fa8 | 17 | **1.2**, 0.7, 0.7 | 481, 155, 177 | 28, 56, 18 |
| a16972f | 21 to 25 | **to the end, 2.4, 2.0** | 479, 209, 201 | 144, 64, 82 |

**Missed.** These runs hold 200,000 leases. A call makes up to three round trips between sites, so p99 is about 35 ms on calm hosts,
and over 40 ms with a bare majority. On noisy hosts it was often over 50 ms before the loss. The new leader and sequencer
serve within about 0.2 s. The rest is the lost proxies' clients, each of which finds out at its own next call.

### Capacity: 500,000 a second or more

Runs of 10 s. Each cell is p50 / p99 in ms (stolen).

| proxies | a second | calm hosts | noisy hosts, cdb8d7f |
|---|---|---|---|
| none | 100,000 | | 15 / 182 (80), at a16972f |
| none | 150,000 | | 103 / 770 (91), at a16972f |
| 2 | 100,000 | | 11 / 87 (177), at a16972f |
| 4 | 200,000 | | 14 / 51 (147), 12 / 62 (193) |
| 4 | 250,000 | 14 / 79 (26), at e542b02 | |
| 4 | 375,000 | **5,250 not completed, 22 lapses** (25), at e542b02 | |
| 8 | 400,000 | | **2,184 not completed, 8 lapses** (130); **529, 6 lapses** (230); **152,904, 104 lapses** (109) |
| 8 | 500,000 | 12 / 59 (22), at e542b02 | |
| 16 | 500,000 | 10 / 30 (15), at 8e5134d; [failed](#the-window-was-too-small-under-loss) at e542b02 | **132,261 not completed, 50 lapses** (195); **135,947, 63 lapses** (183). At 8f08362, 24 / 370 and **1 not completed** (214) |
| 16 | 750,000 | 741,000 a second, but **12,205 not completed** (29), at 8e5134d with the window of 7da7828 | |

**Noise may not be the only cause, and this is open.** We alternated commits with eight proxies at 400,000 a second, and
the older one had the better tail at about the same stolen time. All four runs completed. We suspect the later window, which
shrinks when heartbeats are late, as they also are on a starved machine. We did not test that.

| in order | e8c1fa8 | cdb8d7f | e8c1fa8 | 8f08362 |
|---|---|---|---|---|
| p50 / p99 / slowest, ms | 20 / 88 / 536 | 18 / 176 / 1,855 | 16 / 52 / 350 | 21 / 161 / 1,742 |
| stolen | 144 | 141 | 148 | 158 |

**Capacity grew with the proxies to 500,000 a second on calm hosts, but that rests on single runs.** The limits:

- A proxy, or a sequencer's frontend, uses half a core at 31,000 operations a second and 70% at 62,000. Near there its socket
  begins to drop datagrams.
- With 16 proxies at 750,000, the replicas' main threads were 57 to 80% busy, the leader's 79%, and the sequencer's
  tunnel 74%. Nothing was dropped at those machines. Every replica executes every request on one thread, so more proxies will not help.
- Every call passes through one sequencer and one leader, so a host that starves either slows the whole group.

## Rival designs

The switches are in e542b02, as environment variables. Each cell has one figure for each run of 10 s. All these
runs completed every operation, with no violation, lost lease or lapsed belief.

**Serving late work wins.** The rival refuses a call once its queue has waited 100 ms. The refused calls come
back, later and at the cost of more datagrams.

| burst, set A | worst p99, ms | slow after the burst, s | worst datagrams an operation |
|---|---|---|---|
| as built: granted window, advice, late work served | 931, 646 | 0.5, 0.4 | 1.62, 1.59 |
| late work refused | 1,785, 2,382 | 0.6, 1.3 | 1.68, 1.66 |
| the client estimates its timeout | 333, 275 | 0.2, 0.4 | 1.40, 1.36 |
| a fixed window of 1,300 | 396, 497 | 0.2, 0.2 | 1.71, 1.64 |

**The advice stays, narrowly.** A client that estimates its own timeout, as TCP does, and gets no deferrals, did
better in the burst above and as well under steady load. Our guess is that deferrals cost a busy proxy more than
they save. But it doubles its datagrams in a stall, and that is how the old storm began. With pauses of the
sequencer, the leader and all the replicas:

| pauses, set A | longest slow stretch, s | worst datagrams an operation |
|---|---|---|
| advice | 0.3, 0.2 | 1.32, 1.35 |
| estimates | 0.3, 0.3 | 1.99, 2.02 |
| late work refused (one run) | 0.2 | 1.33 |

**Granted windows stay, but the fixed one showed that they were too small.** A fixed window is right for one
number of proxies and one round trip. It won where it happened to be larger than the granted one.

| burst: worst p99, ms (slow afterwards, s) | granted, e542b02 | fixed at 1,300 | granted, [since enlarged](#the-window-was-too-small-under-loss) |
|---|---|---|---|
| 4 proxies, at 60% of the load | 1,106 (0.6) | 917 (0.5) | |
| 8 proxies | 931 (0.5), 646 (0.4) | 396 (0.2), 497 (0.2) | 367 (0.1), on set B |
| 16 proxies | 831 (0.3), 708 (0.3) | 60 (0), 61 (0) | 69 (0) |
| 8 proxies, three sites, 200,000 leases | 1,200 (1.2), 715 (0.7) | 1,826 (2.8), 1,385 (1.6) | 265 (0.1), 434 (0.3) |

**No tuning of the timeouts or lingers lowered p99 beyond the noise**, so none was kept. With 2% of calls or
answers lost between client and proxy, p99 is a call that is sent twice: one timeout and one more latency.

| steady load, set B | p50 / p99, ms (stolen) | datagrams an operation |
|---|---|---|
| as built: the advice is the mean and two deviations | 5.2 / 16.2 (6), 7.3 / 24.2 (46), 6.6 / 17.3 (15), 6.6 / 29.5 (13) | 1.06 to 1.07 |
| one deviation | 6.5 / 21.1 (59), 7.1 / 22.1 (58) | 1.09, 1.10 |
| half a deviation | 5.7 / 16.0 (21), 7.4 / 25.3 (20) | 1.09 |
| half the proxies' linger | 6.7 / 18.1 (14), 9.6 / 39.4 (54) | 1.06, 1.07 |
| a quarter of it | 6.6 / 17.7 (9), 7.0 / 18.0 (25) | 1.06, 1.07 |
| the sequencer's linger at most 0.5 ms, not 1 ms | 5.8 / 15.1 (7), 7.0 / 22.1 (59) | 1.06, 1.08 |
| that, and half a deviation | 6.7 / 25.7 (92) | 1.10 |
| the client estimates its timeout | 5.1 / 15.0 (4), 6.0 / 17.6 (18) | 1.04 |
| a fixed window | 6.8 / 26.3 (54), 7.4 / 23.4 (51) | 1.08 |

## What these runs found

### The window was too small under loss

At e542b02 the window covered the least round trip and 4 ms. Sixteen proxies then failed at 500,000 a second (2,618
operations not completed, p99 1,066 ms) where eight did not (p99 59 ms), and no thread was more than 60% busy.
A lost stamp or vote holds up all later calls while it is repaired, so the usual round trip is well above the least
with no queue at all. Each host may use only its share of the window, and the busier hosts starved.

Doubling `capacity` confirmed it: back to back, a burst's worst p99 fell from 1,202 ms to 168 ms. But that would
also double what a flood may have in flight. Instead the window now covers three least round trips (7da7828),
which changes little where round trips are short. Just before that change, at 8e5134d, the burst's worst p99 was
927, 1,099 and 1,184 ms with eight proxies and 812 ms across sites; the table above has the figures after it. The window has
[changed again](frontends.md#the-window-took-five-designs) since.

### A new sequencer sent clients back to dead proxies

At e542b02, four losses of a site were slow for 0.6, 0.6, 0.7 and 1.3 s, with a p99 of at most 195 ms. At 8e5134d,
and with the larger window, three were slow for 2.9, 0.8 and 1.2 s, with a p99 of 374 to 630 ms. In between, the
digest of the list of frontends had come to depend on when the list was made. So the standby's digest was new to
every client, while its list named the lost site's proxies for another 400 ms. A client that had just left a dead
proxy was given a route back to it. Now no list is published while one of its frontends is silent (e8c1fa8).
We found this by reading the code. Two of the next three losses were like those at e542b02, and one was not, so
there may be a second cause.
