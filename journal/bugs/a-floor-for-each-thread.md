# A gateway refused a grant as stale, and then handed it out

**Found by:** a review of the gateway, and then an independent test.

**How it showed.** After all disks went back, one thread answered `stale_grant`. The other three gave that grant to 30 of 40 retries, while the first holder was safe (D74).

**Cause.** The highest token, and the loss, belonged to one key on one thread.

**Fix.** `TokenFloor` belongs to the process, and gangs are refused during a loss too. The loss still ends with the identity that saw it. That identity's thread now asks the cluster five times a second, since its own key may make no more calls.
There is one floor for each cluster key. The first fix had only one, and so refused for ever the lower tokens of a new cluster at the same addresses.
Letting any thread's new identity end the loss would be wrong, because the loss itself takes identities away.

**Still open.** A gateway that has seen no higher token cannot know of the loss, and replays the grant. So it is with any new client, and with the first grant under a rotated cluster key.

**Test.** `test_the_floor_and_the_loss_are_those_of_every_thread_and_key` and `test_a_new_cluster_with_new_keys…` in `lifecycle_test.py`.

**Cost.** After a loss, a gateway refuses the grants of every key, and no longer forgets the loss when it is idle.
