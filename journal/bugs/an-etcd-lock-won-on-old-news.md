# An etcd lock that was won on old news

**Found by:** an independent test of the etcd front (etcd-1).

**How it showed.** B waited for a lock at a front that was cut off for 3 s. Meanwhile A unlocked, 1,000 other keys were written, B's lease ended, and C took the lock.
The front came back, and told B that it had won: 25 times of 25, with `Lock` and with `Campaign`.

**Cause.** A waiter was judged on the mirror as soon as the key before it was deleted there. A front that catches up applies one page of changes at a time, and the end of B's key was four pages later.

**Fix.** A grant follows a barrier that began after the wait. A call that joins an empty queue has not waited, and its own commit is the proof.

**Test.** `TestTheLockServiceGrantsNothingOnOldNews`.

**Cost.** One read of the cluster for each handover of the Lock and Election services. Go's `concurrency` package already made that read itself.

**A wrong guess.** We took a deletion in the mirror for the present, since a mirror never shows a state that did not exist. The state was real, and 3 s old.
