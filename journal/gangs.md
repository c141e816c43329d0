# Gangs of thousands

[Later work](causes-decide.md) changed how gangs join their lines, and the order of their work.

## The problem

`acquire_all` takes 16 names of 700 bytes in all, so 14 ordinary host names were refused. It cannot wait, and each member needs its own renewals and transfer.
A training job needs thousands of machines or none. No request can carry them all, and no slot may work on them all.

## What a gang is

We built only the last of these. The others were rejected on paper.

| option | why not |
|---|---|
| a new kind of handle, with its own renewal and transfer | Belief, fences, keep-alives, adoption and Python's blocks would each be written again, in six interfaces. |
| ordinary leases in the seats of keep-alives | 16,384 names take 342 keep-alives to join, and 64 for each renewal. Half a gang can expire. |
| **members with no deadline, which follow one ordinary lease** | Reads of a member must look at that lease, and a member's changes come a little later. |

A renewal touches one row, and the libraries' rules of belief did not change. Members are ordinary claims, so lists, watches, mirrors and clients of 0.2.0 see them as leases.

## Waiting

Taking the names one by one in sorted order cannot deadlock, but the waits add up. With a thousand names under churn that is starvation in practice. So a gang takes a place in every line.
That takes many slots, and two gangs that joined at once could be in a different order in two lines. So the service works on one gang at a time.

A lone waiter that falls silent is skipped, and keeps its place. For gangs that deadlocks: B passes the silent A on one name, and A returns ahead of B on another. So a silent gang loses all its places.

Free names idle while a gang waits for its last one. Backfilling needs to know how long each job runs, which only a scheduler does.

## Wrong guesses

- We first gave a gang one range of tokens at its grant, which needs no listing. But a loop of transfers would then use 16,384 tokens for each cheap request. At 610 requests a second the tokens would outrun
  the date, on which recovery from a loss relies. Each member now takes its token when its step comes.
- A `Cancel` that could end a granted gang would let a caller's abandoned attempt take the members from its own retry, which believes in them.
- A cordon that came between the grant and a member's step would have seen no holder, and then a grant. So a write first brings the member on its name up to date.

## Costs

All are from 6d840bed, on a busy machine. `worst_cases 3 largest_gangs` times a gang of 16,384 beside a million leases. These are its medians:

| | names of 20 bytes | of 255 bytes |
|---|---|---|
| add 64 names; read 64 | 9 µs; 16 µs | 17 µs; 34 µs |
| confirm; renew; release | 12 µs; 3 µs; 14 µs | 17 µs; 5 µs; 20 µs |
| the work of 20 ms, to join; to grant; to dissolve | 4.8 ms; 4.7 ms; 3.1 ms | 2.7 ms; 2.3 ms; 1.5 ms |

A step takes about 1 µs, and one is due every 4 µs. So gangs take at most a quarter of the execution thread. After 20 ms without a request, one tick does all that work,
which misses the aim of 2 ms for a tick. Each member allocates a line even if its name is free, which is the first thing to look at.

From the call to the last token, three times each, with names of about 40 bytes, on `tidelock up`:

| names | Python | gateway | command |
|---|---|---|---|
| 1,000 | not kept | 44, 40, 64 ms | 65, 58, 89 ms |
| 16,384 | 349, 372, 284 ms | 572, 337, 311 ms | 337, 361, 350 ms |

The pace alone accounts for 131 ms of the largest.
