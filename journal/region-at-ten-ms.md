# `region` at 10 ms

**The problem.** At f1f8f141 `region` kept 27 of 32 cores busy, and its p99 was 128 ms to 1.5 s. This entry covers all but the replica.

## Method

Every figure is from one run, with the measured time cut to 6 to 45 s, unless it says otherwise. Both machines had 32 virtual AMD EPYC cores.
The **quiet** one ran nothing else. The **shared** one has faster cores, but other work took from 1 to 10 of them, and most of its runs had a small preload.
Times are in ms. The **usual p99** is the median of the p99s of the 100 ms windows. To compare settings, a throwaway build switched among them within one run.

## Where the cores went

A profile on the shared machine caught `region` in a backlog that had begun in the warm-up, when nearly every arrival is an acquire.
The generator took 12.5 cores, and was the limit: each execution thread was 46% busy. Each replica's loop waited for a core 31% of the time, and each frontend 20%.
Even at 0.7 of the rate, with nine cores idle, the loops waited over 1 ms for a core 140 times a second.

## The roofline

A dependent cache miss takes 140 to 250 ns here, and a prefetched line about 10. A sleep costs a worker about 20 us of CPU.
An operation of `region` has 0.2 datagrams each way. Half of them are on one of 106,000 sockets, whose memory in the kernel is always cold.
The limits are estimates. The measured figures are from a profile on the shared machine, after the changes below.

| us for each operation | limit | measured | what sets the limit |
|---|---|---|---|
| the generator, in the kernel | 1.5 to 1.9 | 2.5 | a cold socket's send and receive; 0.5 of the measured time is sleeping |
| the client library and the recorder | 1.5 | 3.8 | over 4,000 instructions by callgrind, and 48 lines that are fetched twice |
| the frontends, in the kernel | 1.2 | 1.9 | 6 us for each pair of datagrams |
| the frontends' own code | 0.4 | about 1.8, and as much spinning | [estimated earlier](edge-at-millions.md#the-roofline) |
| the sequencer | 0.17 | about 0.9, and 0.4 spinning | the same; most of its work is for each round |

**So the generator's target of 2 us cannot be met in `region`:** the kernel alone takes that. Its own code is still 2.5 times its limit.
That profile is flat. A fifth of it waits for prefetches, and no other function has 2%. Only a client with far smaller objects would close the gap, and none was built.

## The changes

| | its own gain |
|---|---|
| **The workers get cores of their own,** and `region` has 10 of them, not 13. The servers see 22 cores, and so run 6 frontends, not 10 | together, the loops' waits for a core fell from 0.69 cores to 0.16, and the workers' from 0.44 to 0.01 |
| **The recorder's tables** take one prefetch, not two. Answers fetch two ahead, slabs are not touched ahead of use, and random numbers come from one word | with the row above and the one below: 5.13 to 4.36 us an operation in half of `capacity`, on 12 workers in both runs |
| **The client drops cancelled timers in bulk** | popping them was up to 6% of a worker in a backlog; not timed apart |
| **A keep-alive fetches its leases together,** in the client and in the recorder | 7.6 to 6.2 us, for one worker with a small `region-holders` on crowded cores |
| **An actor's rarely used 288 bytes** are not fetched | not timed apart |
| **A replica has a sending thread,** keeps the buffers of long results, and fetches their next part ahead | at 0.9 of `region-hot` on the shared machine, the leader's loop fell from 82 and 87% of a core to 66%, and p99 from 1,542 and 432 to 23 |
| **A frontend's mailbox overflows into 16 MB.** It dropped answers after 1 MB, which is 10 ms of long ones, and those ran again | by calculation; we did not count the drops |

The first three rows change only the generator, its client library and where threads run. The last two hardly matter to short answers. **So we count all of this gain as the generator's,** on the quiet machine:

| | | p50 | p99 | usual p99 | generator, us | servers, us | the leader's execution |
|---|---|---|---|---|---|---|---|
| `region` | before, 18 s | 19.6 | 1,196 | 33.7 | 8.9 | 15.8 | 87% |
| | after, 45 s, with the five settings below in turn | 7.0 | 123 | 11.7 | 7.4 | 14.7 | 84% |
| half of `capacity` | before | 3.4 | 74 | 9.0 | 5.1 | 10.9 | 92% |
| | after | 3.1 | 56 | 7.8 | 4.4 | 10.5 | 90% |

These runs had none of the later work on the replica. The execution thread was then the limit: at p99 a stamp was saved after 11 ms, but its results came after 31.

## What gained nothing

`region` on the quiet machine, with five turns of 1.8 s for each setting:

| | p50 | usual p99 | generator's cores | sequencer's cores |
|---|---|---|---|---|
| **as it is** | 6.2 | 10.8 | 8.1 | 7.4 |
| a linger of 0.4 in place of about 0.8 | 6.5 | 11.6 | 8.1 | 7.5 |
| workers spin between their beats | 6.7 | 11.1 | 10.1 | 7.4 |
| frontends sleep, and take a turn every 150 us | 7.4 | 12.0 | 8.3 | 5.8 |
| the short linger, a beat of 150 us, two thirds of the spacing, and the leader asks twice for each gap | 6.5 | 12.4 | 8.9 | 7.4 |

So the retry rules were left alone. In calm windows p99 is about 3 ms above p50, which is one more round trip and one spacing.

**Wrong guesses.** Zeroing large variants and counting references looked costly in the code, and were 0.4% of a worker's samples.
An earlier comparison of twelve settings on the shared machine showed only its host: the usual p99 was 7.5 to 8.6 while the host took under 1% of the time, and 13 or more while it took over 2%.
Ten workers also have less to spare than 13. One run at 0.9 of the rate, while the host took 3.5%, never left the backlog of its warm-up.

## The blips in which no replica logs a stall

One profile caught a blip of 300 ms. All five replicas were writing snapshots, and all their threads fell idle together, four times for 30 to 50 ms, as they do when the shared disk pauses.
The backlog then took 170 ms to drain, with every worker full. The other causes that we saw were waits for a core, of up to 35 ms, and an execution thread that cleared a fresh huge page for 6 ms.

## `region-hot`

No cost in the client grew faster than the job. Its 20 busy sockets fell unevenly on 13 workers, and fall evenly on ten, which then take 5.3 to 7.7 us an operation, as in `region`.
The limit is the leader. Each read of a hot name fills a datagram, and a slower service has more holders to list, so delay adds work.
On the quiet machine the leader's execution thread was 93% busy, and 8% of the calls never completed.

## With the faster replica and the new rules for backlogs

These are all the runs of 512a2c2c on the quiet machine, in their order, with the full preload. Its host was busy at first; `steal` is the share of the time that the host took, in percent.
The last row is 43b9c5e0 on the shared machine. None had a violation or a view change.

| | measured, s | steal | p50 | p99 | p99.9 | generator, us | servers, us | |
|---|---|---|---|---|---|---|---|---|
| `region` | 60 | **16.3** | 14,860 | 70,320 | 73,100 | 11.2 | 12.5 | the workers were full, and 18 s late; 1.3% never completed |
| `region-hot` | 12 | **4.6** | 126 | 15,620 | 16,390 | 8.9 | 16.1 | 10% never completed; the workers were 89% busy, and execution 66% |
| `region-holders` | 18 | 0.0 | 5.8 | 14.9 | 22.8 | 2.7 | 5.2 | a save took 8.4 at p99 |
| `capacity` at 1,250,000 | 18 | **8.5** | 10.0 | 64 | 101 | 5.2 | 10.0 | a save took 22 at p99 |
| `shared-sockets` at 750,000 | 16 | **1.3** | 2.6 | 7.9 | 12.5 | 5.6 | 12.7 | four settings in turn |
| `capacity` at 2,000,000 | 6 | **7.2** | 159 | 2,508 | 2,630 | 5.6 | 6.6 | all completed; the workers and execution were 91% busy |
| **`region` at 0.7** | 45 | 0.0 | 5.1 | **9.2** | **13.8** | 6.8 | 15.9 | with a snapshot |
| `region`, shared machine | 45 | **2.2** | 5.8 | 591 | 1,495 | 5.2 | 12.3 | all completed; usual p99 12.3; one spell of 2 s, which was not traced |

**So `region` met its target once, at 700,000 a second, and never at a million.** No run of these commits at the full rate had a calm host, and rates between the two were not tried.
`region-hot` still does not drain at its full rate, and we do not know how much of that is the host.

The 12% more CPU at 750,000 a second since 6b045708 is only partly traced. In turns of 2 s, the sequencer took 4.7 cores as it is, and 4.3 without the shorter [spacing of flows](spacing-of-flows.md).
It took 3.2 with its frontends held on two threads, at no worse a p99. So the rule that spreads them after each hiccup is the next thing to change.
