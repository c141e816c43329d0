# Review of compression, streams and overload

An independent reading and trial of [compressed files](../slow-spells.md), [streams](../watchers-and-lists.md) and [the rules of overload](../overload-ends-by-itself.md), at `e787519e` and with the later backfill.

## Fixed

Each test failed before its fix.

| what went wrong | the missing rule | test |
|---|---|---|
| A gateway's watches share a `RangeReader`, which finds an idle stream by its position. So a watch with `initial=true` could get holders that were read ahead for an earlier one. Its copy then lacked the changes between the two, for good. | A copy's holders are read no earlier than the revision at which its changes begin. | `Streams.HoldersThatWereReadAhead…` |
| A follower answers a repeated pull twice. If the first answer lost its end, the second completed the page, which showed a write but not an earlier one. | All pieces of a page have one revision. Go has the same rule, but no test of it. | `Streams.APageIsOfOneMoment…` |
| A read of changes checked its budget only between chunks, and a restore moves their bounds. So two replicas could end one logged read at different revisions. Both answers were right, and no state differed. | The budget is checked at each change. | `RestoredHistory.EndsALongRead…` |

The first needs close timing: before the fix, 5,419 loads by 24 callers of a real gateway did not hit it.

## Still open

- A change names whoever used the handle. If that principal does not own the lease, as when it confirms another's place or transfers another's lease, a mirror names it as the holder's, and `get` names the owner.
- Renewals and waiters have no revision. So a page that is joined from two answers can still mix their times left and their counts of waiters.
- By reading only: a client of release 0.2, or one that changes its key, ignores appointments. While a crowd of those shakes hands, a new client that keeps its appointment has no precedence.

## A watcher of everything in overload

One overloaded run of `region-watchers` counted 2.8 million `missed_change`. The bench did not say why a watcher had stopped, and we did not repeat that run.
It now says so, and counts a gap in the revisions of a watcher of everything as `wrong_change`.
The workload was [later repeated at its full rate](../scorecard-at-the-end-of-0.3.md), with no missed change, though that run was not overloaded.

We overloaded three replicas with 90,000 acquires a second and their expiries, with `max_changes = 100000`, and killed four servers in turn. Two loops ran `tidelock watch ''`.
They were shown 1,734,359 changes with no gap, and were told 19 times that their history was gone. That is the likely end of the larger run too:
a watcher that has fallen out of its frontend's feed reads from a follower, and a follower that is behind serves no client.

## What held

- **Compressed files.** The random crash tests now run a second time, with a state that is large about half of the time: a crash or a power cut at every write, recycled files, and a flipped bit.
- **Rolling back.** 2b3d9dc opened snapshots of 161 MB that the new release had written before `finalize`, with all 150,604 leases.
- **After `finalize`,** that cluster listed the same leases after a kill of all servers, an emptied disk and a damaged snapshot, with transfers into compressed files. A backup, `restore` and `accept-loss` succeeded.
- **Watches** of the new command, the old command and the gateway each showed their six changes, from old servers through all of the above but the last two. `accept-loss` ended a watch with an error. No watch was tried across `restore`.
- **Mirrors.** Through those faults, 750 snapshots of Go mirrors agreed with one unbroken watch of 63,703 changes. `HolderCopy.IsExact…` compares a copy with the lease machine under gangs, adoption, cordons and preemption.
- **A deposed sequencer** that still reaches a follower does not keep its watchers.
- **Overload** was only read. We found no path from a sent call to "not executed", and stale requests keep their deadlines. Keep-alives are marked urgent in C++ and Go, the filter spares old clients' calls, and each turn of the loop can detach it.
