# After a roll-back, `accept-loss` revived a revoked key

**Found by:** an independent test of upgrades.

**How it showed.** Before finalize, this release revoked a principal while one replica was down. The cluster went back to 0.2.0 and lost the other disks. After that release's `accept-loss` the key worked again. So did one that had been rotated out.

**Cause.** That `accept-loss` suspends no key. It repeats what it finds in `cluster.key.revoked`, which later releases had stopped writing. The rule that a server stores what the previous release would holds for commands too.

**The fix.** While the cluster key has no roles, so that 0.2.0 could use it, `revoke-principal` and `rotate-principal` add that release's line before they send the change. They withdraw it if the change is refused.

**The cost.** One more synced write in those commands. The line names no history, so 0.2.0 judges what is left of a grace by the date.

**The test** is `beside_release_0_2.py ended-keys`.
