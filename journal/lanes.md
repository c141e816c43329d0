# Execution on several cores

[The manual](../docs/internals/lanes.md) says what was built. This file has the options, the figures and the wrong guesses.

## The problem

One thread executed every request. With a fleet's real mix it was the stage that filled first, and no function had a tenth of its time ([cheaper requests](cheaper-requests.md)).
The target is two million operations a second with that thread half idle, which takes about four times the speed.

**Lanes raised the ceiling of `region-churn` by a fifth, and the target is missed.** The router is now the stage that is full.

## The rival: a pipeline of stages

These are shares of the execution thread on a replayed log of `region-churn`, at 1d7d7012. We read the time-stamp counter between the steps of each slot, and estimated the parts marked * from a profile.

| could move to another thread | share | what it would cost |
|---|---|---|
| before: parsing, decoding, hashing names | 10% | decoded requests cross between cores |
| before: the client table, with its prefetches * | about 10% | each result must come back to be stored, and a copy of a write must wait for it |
| after: history and name order * | about 11% | watches, lists and snapshots must wait for that stage |
| after: hashing results * | 3% | |
| stays: claims, names, lines, seats, sweeps | about 66% | |

So three stages with free handovers would be 1.5 times as fast. We did not build them. Handovers turned out [not to be free](#what-crossing-between-cores-costs), and a pipeline has more of them.

## Lanes need new rules

We first hoped to split cluster version 3 with no change to any result. Three things forbid it:

- Tokens are consecutive. A lane cannot know its next token until every earlier acquire, in any lane, has been granted or refused.
- Rows are handed out lowest first, and the sweep takes expired claims in the order of their rows. So the order of changes depends on one table of rows.
- The budgets of sweeps and gangs are shared by a whole slot.

| question | chosen | others, and why not |
|---|---|---|
| Leases from before the change | They stay in the **home lane**, which the router runs itself. So it can look a name up there at the exact point in the log. | Moving them takes 4 s of CPU for ten million, and their tokens would still name no lane. The price: a lease that is held for ever across an upgrade gains nothing. |
| Gangs, reservations, cordons | They call their names home. No rule of theirs changed. | A member reads its gang's lease, and a release can end a gang, so any request might need another lane. One thread whenever a gang exists would be slow for every real fleet. |
| When lanes begin | At 65,536 claims. | Always: a small state fits the cache, and would pay for nothing. By the request rate: a cluster would change its rules when it is busiest. |
| How many | Four. | A token names its lane, so one hot name uses as many numbers for each try as there are lanes. With eight, 1.25 million tries a second would outrun the date. |
| Staying behind the date | A budget in lease time. | Comparing with the log's date would leave one thread for an hour after a clock is set back by an hour. |
| Limits | An upper bound for each principal, recounted when it reaches the limit. | Reporting counts with every run costs in proportion to the principals. |
| `acquire_all` | It runs between two runs, on the lanes' thread. | We first called its names home in a meeting. One request in 280 then emptied the pipeline. |
| A gang's causes | The home lane counts its own changes from the last fingerprint step, which is a lower bound of the revision. | The true revision would need a meeting for each change of a gang. The bound only makes `audit` wait a little longer. |

Calling a name home moves all its claims at once. That is the one pause that has no bound but the limit on waiters.

## How it was checked

`tests/unit/lanes` compares shuffled and threaded lanes with one thread, and spread names with one lane. The latter agree in every answer but the values of tokens, also at each limit and in doubt.
Three deliberate bugs in `tests/mutants` are for those tests; two of them are races.
With every name spread from the start, 392 of the 396 unit tests of leases passed. Three of the others assert the values of tokens, and one the time in which fingerprints cover a table.

## What it gains

`replay_costs` on a log of `region-churn`, in ns a request, on 32 quiet virtual AMD EPYC cores. Each cell is one run, and runs of one build differ by a fifth.

| | time | CPU |
|---|---|---|
| one thread runs all the lanes | 826, 1,018 | 841, 1,044 |
| with one more thread | 501 | 918 |
| with two more | 509, 551 | 950, 1,050 |
| and runs of half the length | 615 | 1,363 |
| and a thread spins for 200 µs, not 20 | 567 | 1,252 |
| and a thread is woken for one run, not two | 666 | 1,437 |

A cluster on that machine, with one build whose lanes were switched off or on. Each row is one run of 30 s, and none had a wrong answer or lost a lease.

| offered a second | lanes | completed a second | p50; p99 | `execution` threads | a replica's `lanes` threads | server CPU an operation |
|---|---|---|---|---|---|---|
| 985,000 | off | 956,000 | 82 ms; 20 s | 93 to 97% | | 13.5 µs |
| 985,000 | on | all | 14 ms; 1.1 s | 79 to 87% | 0.8 cores | 17.2 µs |
| 1,180,000 | off | 947,000 | 253 ms; 31 s | 92 to 97% | | 13.2 µs |
| 1,180,000 | on | 1,130,000 | 85 ms; 23 s | 84 to 94% | 0.9 cores | 15.6 µs |

**What it costs.** One thread that runs five lanes is 10 to 15% slower than it was with one, in replays that ran side by side on a busy machine. It visits each lane in every slot, and looks for each name at home first.
On a machine with twice as many runnable threads as cores, the threads gained nothing: 820 to 960 ns against 690 to 780 for the old machine.

## What crossing between cores costs

**The first version (5a7513f2) gained nothing:** 820,000 to 905,000 a second in a cluster, and 921 ns against 995 in a replay. We had guessed that the router would keep 40% of the work, and that a handover would add 8%.
It keeps 58%, and the handover added about 25%. A virtual machine's cores may share no cache, so a line that crosses costs as much as a miss in a table. These changes were made together, and their shares are from profiles of the router.

| change | share of the router before |
|---|---|
| A queue of eight runs in place of two buffers, with a thread woken only when runs pile up. Waking costs the waker about 10 µs, and the router had waited after every short run. | 14% in waking, and 14% in waiting or doing the lanes' work; 5% and 7% after |
| Tasks lie end to end, each in its own size, and the router keeps its own copy of the seats. | 11% |
| The merger prefetches the rows of clients and groups again, since a long queue outlasts the cache and the TLB. | in a replay, 9% before and 5% after |
| A copy of a finished write, or a write that overtakes another, needs no meeting. Those are commonest in an overload. | not counted |

Before that, each side lane's indexes got a quarter of the shards, and a small filter spared most lookups of tokens at home. One thread had been 23% slower than the old machine without those.

## What is left

The router at 1.13 million a second, by profile:

| | share |
|---|---|
| prefetching clients and groups, and looking for names at home | 23% |
| merging: replies, history, outputs, hashes | 17% |
| writing tasks, and dividing seats | 10% |
| parsing and decoding | 8% |
| waking threads, and waiting for them | 10% |

It misses the cache about seven times a request, which is 70 to 175 ns at [the cost of a prefetch](execution-cost.md#what-a-prefetch-costs), and it takes about 800 ns in a cluster. More lanes cannot help it. [A later attempt](a-cheaper-router.md) gained a fifth by other means, and says why the first two of these ideas fail:

1. Keep-alives are a third of the requests, and each reads five places in the router. A [derived deadline](keep-alives.md) would remove the seats and their reports.
2. Decode and prefetch one slot ahead. The router now stalls on the clients' index, since it has nothing to do between two links.
3. Leave each change in its lane's memory, so that only its place crosses.
4. Give the lanes `set_value`, transfers, adoptions and a gateway's writes, which are still meetings. With a meeting in every sixth slot, one thread runs everything.

We have not measured 20,000 gangs a second, or `finalize` with ten million leases under load.
