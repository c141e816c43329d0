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

**Fix.** A live waiter whose key another call has withdrawn joins again. It tells a withdrawal from the mirror's history: the key went after another call's put, and while it was not first in the queue. A holder's key is always first, so an `Unlock` revives no call. To join again is what a new call does, so the rules for grants and withdrawals are unchanged. If the lease has gone, the put fails, and the call ends as `session is expired`.

We rejected "withdraw only a key that this call created". The key of two cancelled calls would stay, and block everybody, which is the first bug again.

**Test.** `TestAWaiterWhoseKeyAnotherCallWithdrawsJoinsAgain`.

**Cost.** A client's own deletion of a waiting key that two calls share looks like a withdrawal, so the earlier call joins again, where it used to fail.

**Still open.** The waiter joins at the back, since a place is a key's creation revision (`TestARetryKeepsItsPlaceThoughItsFirstTryJoinsLater`). To keep it, the cluster would have to count the calls that wait with a key. And a waiter still fails if its front has lost the history of the deletion to a compaction.
