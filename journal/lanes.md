# Execution on several cores

Nothing here is built. This is the design that the measurements of [cheaper requests](cheaper-requests.md) lead to, and the reasons against its rival.

## The problem

One thread executes every request. With a fleet's real mix it is the stage that fills first, and no function has a tenth of its time.
The target is two million operations a second with that thread half idle, which takes about four times the speed.

## A pipeline of stages cannot do it

These are shares of the execution thread on a replayed log of `region-churn`, at 1d7d7012. We read the time-stamp counter between the steps of each slot, and estimated the parts marked * from a profile.

| could move to another thread | share | what it would cost |
|---|---|---|
| before: parsing, decoding, hashing names | 10% | decoded requests cross between cores |
| before: the client table, with its prefetches * | about 10% | each result must come back to be stored, and a copy of a write must wait for it |
| after: history and name order * | about 11% | watches, lists and snapshots must wait for that stage |
| after: hashing results * | 3% | |
| stays: claims, names, lines, seats, sweeps | about 66% | |

So three stages with free handovers would be 1.5 times as fast. We did not build them.

## Lanes

A router keeps the client table, and gives each request to the lane that owns its name. A lane is today's machine without clients. Results and changes merge in log order.

**Lanes need new rules, and so a new cluster version.** We first hoped to split version 3 with no change to any result. Three things forbid it:

- Tokens are consecutive. A lane cannot know its next token until every earlier acquire, in any lane, has been granted or refused.
- Rows are handed out lowest first, and the sweep takes expired claims in the order of their rows. So the order of changes depends on one table of rows.
- The budgets of sweeps and gangs are shared by a whole slot.

The rules that we would take:

| what | rule | why |
|---|---|---|
| tokens | The router sets aside, in log order, as many numbers as a request could use. The lane is in the low bits. | A renewal and a release name only a token, so the token must name the lane. Refusals waste numbers, and with 8 lanes the dates of tokens allow about 1.2 million such requests a second. So the date's rate must rise too. |
| quotas and limits | The router counts each acquire as granted until the lane reports. Within one slot of a limit it runs the lanes in turn. | The count is then an upper bound that depends on the log alone. |
| keep-alives | The router owns groups, and sends each seat to its token's lane. The merge joins the masks. | A third of logged requests are keep-alives, so they must not stop the lanes. |
| `acquire_all`, conditions, gangs | The lanes that they touch meet, and one thread runs the request. | They are under 1% of this mix. |
| leases from before the change | Their tokens say nothing of a lane, so they stay in lane 0, with their names, until they end or are moved. | The router needs a filter of those names. This is the hardest part, and has no design yet. |

A slot has 19 requests, which is under 20 µs of work. So threads must be handed runs of slots, and meet seldom: a meeting for each slot would cost as much as a lane's share of it.

The router bounds the gain. By the table it has a fifth of today's work and the merge a seventh, so more than four lanes gain nothing until those are divided too.
