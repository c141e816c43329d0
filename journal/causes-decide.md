# The request that causes a change decides its rank, date and actor

## The problem

No slot may work on all of a gang's members, so a request was answered at once and carried out later. The later step chose each place's rank, and each change's date and actor.
All that work stood in one queue, because one order of joining was what kept gangs from deadlock. Independent tests of 3615f92 found eleven ways in which a client could tell.

## Joining

We built only the last of these. The others were rejected on paper.

| option | why not |
|---|---|
| rank a gang by its last name, and let a write on a name first join the earlier gangs to that line | Finding those gangs needs an index of every name that has not joined, which costs as much as joining. |
| one queue for joining, and turns for the rest | One principal's large gangs would still delay everybody's, and lone waiters would still pass them. |
| **each `Add` joins its 64 names, with the rank of the gang's `Begin`** | A gang that is still sending names already keeps some. |

Parts of two gangs can arrive mixed, so each may be first to some free name. The earlier gang therefore takes a kept name from a later one that is not granted.
Every line then has the gangs in one order, and the earliest waits for no other. It takes nothing from a lone waiter whose turn has come, since that one waits for nobody.

A claim's row has no spare byte, and a new field would change version 2's snapshots. A gang's place has no handle, so its `secret` holds the rank.

## The remaining work

Grants, transfers, revocations and endings now need no order. A turn is 32 members, and each principal has one turn in a round. A gang's next round is one after its principal's last,
so the schedule needs no state but the gangs' own `turn`.

A gang keeps the causes that some member has yet to follow, and each member's change copies one. A new cause does not restart the pass: it goes on round, and each cause is done after one lap.
Otherwise a loop of transfers would keep the last members, and every `sync()`, waiting for ever. At most 16 causes are kept. Members [get no tokens](bugs/members-lagged-behind-their-gang.md) while the transfer that would end those might not be among them.

## What a reader sees

`sync()` needs to know what is owed. A new request would have needed a fallback for older clusters. A read of changes with an end and no start was valid but useless,
so its `more` now says that requests up to that end may yet cause changes under the prefix. An older server says no. The service compares the prefix only with each gang's first and last name,
and looks at no more than 256 gangs, so a sync can wait for changes that do not concern it.

## Checks

Before the change, the simulator learned to judge order, deadlock and `busy` from the saved writes alone (`tests/sim/annals_gangs.cc`). The first and third failed in two stories of `GangsInLine`.
The old code could not deadlock, so the mutant `gang-takes-nothing-back` shows that the second can fail.

## Wrong guesses

- We first held back the time in the trail's marks, and nothing else. But a file's first mark also says when a trail begins once the earlier files are deleted, and that time must not be early.
  `Trail.NeverGivesAWrongAnswer…` caught it. A mark now has `read_at` too.
- A repeated `Begin` first prolonged a gang's wait. That would have let a caller evade `--max-wait`.
