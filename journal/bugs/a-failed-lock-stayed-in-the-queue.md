# A failed `Lock` stayed in the queue

**Found by:** independent tests of the etcd front (etcd-6, public-5, design-2).

**How it showed.** A `Lock` failed, because its front was cut off for 17 s, or because its deadline passed while its connection lost packets. Its key stayed, got the lock, and blocked everybody for as long as the lease lived.

**Cause.** The front ended the wait because the cluster was silent, and then tried once to withdraw the key, through the same silence. It ignored `grpc-timeout`. A put whose answer was lost was never withdrawn at all.

**Fix.** A withdrawal follows a barrier, and is repeated until the key is gone or is another call's. A stopping front waits for it. Every call ends at its caller's deadline. A waiter also watches its own key, so it fails as soon as its lease ends.

We first meant to withdraw after an unknown put by looking at the key. That is unsafe: if our put was lost, the key may be a retry's, which holds the lock. Only the put's revision tells them apart.
So the front goes on resolving that put after the caller has been told of a timeout.

An independent review of this fix found two bugs in it. An abandoned call's delayed put landed on the key of its waiting retry, and then withdrew it (review-c3). Not withdrawing after a late put would leave the key of two abandoned calls, so the put is now guarded on the key as its front last saw it, and is repeated only while its call lasts.
And a wait that an outage ended failed as `no leader`, which says that nothing has changed (review-c5). It times out again.

**Tests.** `TestAnAbandonedLockLeavesItsRetryInTheQueue`, `TestAWaitThatAnOutageEndsLeavesTheQueueAfterwards`, `TestAWaitEndsWithItsLeaseOrItsCallersDeadline`.

**Cost.** A barrier for each withdrawal, a timer for each call that has a deadline, a guard on each join, and a second watcher for each waiter.

**What is left.** The key stays if the front dies first, as it does with an etcd member. So it does if the cluster has forgotten the front's client before that put is resolved.

## A withdrawal took a live waiter's key

**Found by:** an independent test (review-d2, the rest of review-c3). The guard on the put helps only if the front already knows that the call is over. Otherwise the abandoned call's put lands on its retry's key, the cancellation follows, and the withdrawal deletes the key. The retry failed as `session is expired`. With no fault, 21 to 57 of 300 clients saw that, if each gave a call up after 0.5 ms.

**Cause.** The key does not say whether the calls that put it earlier still wait. Only their own fronts know.

**The first fix was undone.** In e6a10630 a waiter joined again if its key went after another call's put, and while it was not first in the queue. An independent test found two bugs in that (review-e3).

- A client's `Unlock` of a shared waiting key looks just the same. One call put the key back and got the lock, against X93. We had seen that, called it a cost, and reworded the manual.
- The second put could land on a newer key. It took a sitting leader's confirmed `Proclaim` back, for good.

**Fix.** A call's put takes effect once, and a waiter whose key is deleted fails, as in etcd. What changed is the call whose guard fails, since another call has put the key meanwhile. That is how a held-up first try meets its retry.
It used to put again at once. Now it waits without a put, behind the same predecessor, until the key is first or gone, or `--timeout` has passed. If its cancellation comes in that time, it has nothing to withdraw.
Its put keeps any value that was written during that wait, so the wait gives it no new way to undo a `Proclaim`.

| `review-d2.py` | before e6a10630 | now |
|---|---|---|
| `blackhole` | failed, 2 of 2 | passes, 1 run |
| `paused` | failed, 1 of 2 | passes, 2 of 2 |
| `plain`, cancelled after 0.5 ms: retries that fail, of 300 | 21, 47, 57 (0.5.0: 1, 10, 6) | 0, 1 |
| `plain`, after 5 ms | 3 | 0 |

| option | why not |
|---|---|
| Withdraw only a key that this call created. | The key of two cancelled calls would stay, and block everybody, which is the first bug again. |
| Adopt a key with no put at all. | Its creator could withdraw it while the adopter has the lock: two holders. |
| Wait without a put for as long as the key waits. | Such a call must join when the key goes, so an `Unlock` minutes later would revive it. The timeout keeps that within the time that any call may take to arrive. |
| Mark a withdrawal, by a value or by another key. | Users see both, and a marked key can become the leader. |

**Tests.** `TestEveryCallThatWaitsWithAKeyFailsWhenItIsDeleted`, `TestAnOldCampaignUndoesNoProclaim`, `TestAnOvertakenCallLeavesTheKeyToTheOther`.

**Cost.** Of two calls with one lease that arrive together, one joins up to `--timeout` late. It loses no place and no grant by that. An `Unlock` in that time counts as having come before it.

**Still open.** A first try that its front reads only after it has seen the retry's key is not overtaken. It puts, its cancellation withdraws the key, and the retry fails as `session is expired`, as it does in etcd (`TestARetryKeepsItsPlaceThoughItsFirstTryJoinsLater`). So it does if the cancellation takes longer than `--timeout`.
A withdrawal and a client's deletion leave the same history, so the cluster would have to count the calls that wait with a key.
