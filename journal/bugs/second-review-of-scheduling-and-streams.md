# A second review of scheduling, streams, compression and overload

This independent reading followed the fixes of the [first](review-of-scheduling.md) [two](review-of-compression-streams-and-overload.md) reviews.

## Fixed

| what went wrong | the missing rule | test |
|---|---|---|
| **Two believers (B1).** A successor released a saved handle after its adoption had failed, while the holder still ran. The manual only warned of it. | A saved handle cannot renew, release, transfer or hand off. | `Api.ASavedHandle…` |
| **A scan skipped a name that was held throughout (W5).** Two scans of one client met at one position and swapped streams, so the later one got names that were read before it began. The first review had fixed that only for the gateway. | Once a scan begins, no older stream of its prefix is continued. | `Streams.AScanSkipsNoName…` |
| After a confirm or a transfer with another principal's handle, a mirror and `get` named different principals (W1). | A claim belongs to the principal whose request made it, as it already did after `redeem` and `adopt`. | `HolderCopy.IsExact…`, which now compares principals; `Adoption.WhoeverUses…` |
| A principal that prolonged others' adoption tickets became their owner with no change and without their gangs. It could then adopt gangs beyond its quota (J4). | The owner changes only together with a change. | `Gangs.CannotExceedAQuota…` |
| A page joined two answers that had one revision, but other waiters or times left (P2a). | A follower ends each piece with its state's slot, and a page has one slot. | `Streams.APageIsOfOneMomentThoughBoth…`, `TestAPageEndsAtAPiece…` |
| A call for a gang ended as `gone` if its lease was transferred or adopted just after the grant. That says that nothing was granted (J6), but the new holder had the gang. | After a grant, every failure is `unknown`. Go has the rule, but no test of it. | `GangsInFaults.OneThatPassesOn…` |

Each of those C++ tests but the first was also run without its fix, and failed.

## Saved handles

| option | why not, or why |
|---|---|
| The service delays a release by any client but the holder's | Scripts release from a new client each time, and a gateway's callers share clients. |
| A second secret that only adopts | Eight more bytes in a claim, which fills its two cache lines. |
| A mark in the token's top bit, which every service would reject | A program that fenced with a saved handle's token would lock all later holders out of its store. |
| **A mark in the handle and its text, which the libraries and the gateway check** | No change to the protocol. Go has a type of its own, and release 0.2.0 cannot parse the text. |

The mark prevents a mistake, and is no security boundary. A script or a gateway's caller that holds a lease has the full handle, and can still share that one.

## Does an overloaded watcher skip changes?

We found no way. A reader uses a piece only where its range joins the last one, and the feed, the backfill and the follower each refuse a range whose start they have forgotten.

`Streams.AWatcherThatFallsBehind…` stalls the follower's pieces, and then the watchers' link, for 0.1 to 3.2 s, beside a history of 0.25 s and 3% of loss, copies and reordering.
The simulator compares every range that its 31 watchers are given with the saved log. None lacked a change, each was told that its history was gone, and each ended at the newest revision.

The bench's watcher stops when it is told so, and the checker then counts every later grant and release as `missed_change`. That fits the 2.8 million of the overloaded `region-watchers`. We did not repeat that run.

## Read, with nothing found

- Compressed frames and snapshot pieces, their table, and the journal's index.
- Backlogs and admission in C++ and Go. A write ends as not executed only if it never left its queue, or by a logged `Resolve`.
- Keep-alive seats across hand-offs; cordons and preemption beside a gang that is being granted; the rights of feeds.
