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

**So was the second.** In a03e1f75 a call whose guard failed, since another call had put the key meanwhile, waited without a put for up to `--timeout`. Retries then hardly ever failed (0 and 1 of 300). But an independent test found that such a call put an unlocked key back and got the lock (review-f1), and overwrote its retry's `Proclaim` (review-f4).
Both fixes let a call put the key after it had begun to wait, and that put undid whatever had happened in between.

**Fix.** A call puts the key once, before it waits. A waiter whose key is deleted fails, as in etcd. An overtaken call puts again at once, unless it has been held up for a fiftieth of `--timeout` and the key has another value. Then it fails as `request timed out`, and has changed nothing.
Its age is the only sign that its caller may have retried: live calls are overtaken too, at a front that is a moment behind. The wait without a put and its timer are gone.

**A wrong belief: that this was a regression from 0.5.0.** The scripts ask whether the retry still waits. A waiter of 0.5.0 does not watch its own key, so it waits on without one, and fails only when its turn comes. With the holder's `Unlock` added to the script, 0.5.0 fails too. We had twice traded safety for a result that no release had.

| story, on a busy machine | 0.5.0 | 59fa15f6 |
|---|---|---|
| d2 `paused` | the retry fails at its turn, 3 of 3 | it fails at once, 6 of 6 |
| d2 `plain`, cancelled after 0.5 ms: keys lost, of 300 | 8, 31 | 9, 6 |
| f1 `unlock` | passes | passes, 6 of 6 |
| f1 `revoke` | both calls wait on | both fail, 6 of 6 |
| f1 `place` | the live call fails, 4 of 6 | it fails, 1 of 6 |
| f4 | the `Proclaim` is lost | it stays, 6 of 6 |

| option | why not |
|---|---|
| Withdraw only a key that this call created. | The key of two cancelled calls would stay, and block everybody, which is the first bug again. |
| Adopt a key with no put at all. | Its creator could withdraw it while the adopter has the lock: two holders. |
| Adopt it, and put just before the grant. | A first try's withdrawal would take the key from every retry that it had overtaken. |
| Fail every overtaken call. | Two calls that arrive together, or one after the other at two fronts, both succeed in etcd. |
| Mark a withdrawal, by a value or by another key. | Users see both, and a marked key can become the leader. |

**Tests.** `TestEveryCallThatWaitsWithAKeyFailsWhenItIsDeleted`, `TestCallsThatArriveTogetherFailWhenTheirKeyIsDeleted`, `TestAnOldCampaignUndoesNoProclaim`, `TestAnOvertakenCallWinsUnlessItWouldUndoAProclaim`.

**A third try went too far.** 59fa15f6 failed every held-up call whose key existed. That saved the retry of d2 `blackhole`, which fails in 0.5.0. But an independent test found that a stall of 0.25 s then failed the later of two live `Lock`s, which 0.5.0 grants (review-h1).
A stall holds both calls up alike. So age now decides only where a put would change the value, and `blackhole` is part of the open case below again.

**Cost.** If a commit takes over 100 ms, at the default `--timeout`, one of two `Campaign`s with one lease and different values that arrive together times out, and must be made again.

**Still open.** A first try that its front reads only after its retry has joined, or just before, looks like a new call. It puts, its cancellation withdraws the key, and the retry fails as `session is expired`, as it does in etcd (`TestARetryKeepsItsPlaceThoughItsFirstTryJoinsLater`). If the retry leads by then, the key stays, with the first try's value.
A withdrawal and a client's deletion leave the same history, so the cluster would have to count the calls that wait with a key.
