# Anchors: etcd's leases

## The problem

etcd's locks, elections and service registries all put a key with a lease, and count on the key going when the lease does. [Records](records.md) were permanent, so a front for etcd's API had nothing to build those on.

## What an anchor is

| option | verdict |
|---|---|
| A claim, with the records hanging from it | No. A claim has a secret, obeys `max_ttl`, and outlasts its revocation until its deadline. etcd's clients renew by a bare id from any process, ask for TTLs of days, and expect the keys to be gone when a revocation returns. Each put would also be a meeting of the [lanes](lanes.md). |
| The fronts keep the deadlines, and delete the keys | No. Fronts are stateless and several. One that is cut off would end leases that another has renewed. |
| **A row in the record store** | Yes. It has an id, a TTL and a deadline in lease time. The router runs all of it, so no request for an anchor is a meeting, and no lease's request touches one. |

- **The client draws the id.** etcd lets callers choose one, so the machine must refuse a used id anyway. Drawing at random needs nothing more.
- **Which records an anchor has is derived,** from a field of each live version. So a snapshot stores no list, and a put that detaches a key needs no rule of its own. The field costs a version 8 of its 72 inline bytes.
- **Grants and renewals are not in the history.** They make no revision in etcd either. A front knows an anchor's keys from its mirror, and asks the machine for the time that is left.
- **A renewal is an ordinary logged write** of up to 80 ids. etcd keeps deadlines only in its leader's memory, and extends all of them at a failover. Logged deadlines need no such rule.

## The pace of expiry

An anchor's records must go in one revision, and deleting 1,024 takes about 1.4 ms. Upkeep gets one step for each 32 µs of lease time.

| option | verdict |
|---|---|
| At least one anchor in each batch | No. Under load a batch comes every 25 µs, so a mass expiry of large anchors would take the whole execution thread. |
| Charge the space's rate | No. Commits could then starve expiries, and at a rate of 1 a full anchor would delay the next by 17 minutes. |
| **A debt of steps** | Yes. An anchor is ended whole, and later batches pay for it first. The debt is one number in the snapshot. |

So expiries delete 31,250 records a second at most. The rule "it lives until it is deleted" keeps that simple: an anchor that is due can still be renewed, and reads never need to hide its records.

## Doubt

A lease that is [overdue](doubt-and-rivals.md) yields to a rival that is heard. An anchor has no rival that the machine could hear: etcd's waiters only watch, and a front judges a failing compare on its mirror.
So an anchor waits for the horizon, which is a minute late at worst. Ending it at its deadline would fail every Patroni primary over whenever the frontends are in trouble, which is worse than a late failover.

## After a loss

Every anchor ends with its records, since a renewal or a revocation may be among the lost writes. Grants wait as those of leases do, so a lock cannot be taken while its old holder may believe.
The wait does not grow for an anchor's TTL above `max_ttl`, or one client could keep a restored cluster idle for a year.

## What checks it

The ledger in `tests/support` has the rules a second time. In the simulator it judges each write, and after each slot the time and the records of every anchor: none ends before the horizon, none that is due stays, and each end is one revision.
