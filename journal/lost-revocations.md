# A revocation that was itself lost (open)

**How it shows.** A key is revoked while two replicas are down, and the other three disks are lost. After `accept-loss` the key works again, with the
rights that it had. The same goes for a key that was rotated out, and for the first `client.key` after a second `init` under the same keys.

**Why it stays.** The surviving disks are byte for byte what they would be had nobody revoked anything, and then the key must work: after an accepted loss, keys stay
valid (D39). So no rule on the servers keeps both promises.

- Ending every key at a loss breaks D39, and stops the whole fleet until it has new files. An operator who wants that can rotate the cluster key.
- Frontends know the list of principals, but only in memory, and a power cut is the usual start of a loss.
- A record on the operator's machine would be one more disk that can be lost, and another operator would not have it.

`accept-loss` now says that such keys work again. They can acquire nothing until its wait is over.

**Test.** `LostKeys.AKeyStaysRevokedThoughItsRevocationWasLost` is expected to fail.
