# A needed replica with a slow disk took over 2 s to exit

**Found by** an independent test of the core.

**How it showed.** With two of five replicas down, the leader exited 3.5 s after SIGTERM (D68).

**Cause.** Three waits each had a limit of their own: 2 s to hand over, 2 s to park the disk, and half a second for the disk's threads.

**Fix.** All three end by one deadline, 1.85 s after the signal. A replica that its group needs does not hand over, since no successor could serve without it. So it has all that time to park its disk.

**Cost.** A handover gets 1.7 s in place of 2. A disk that needs over 1.85 s for its last writes is not parked, so a reboot then counts as a power cut.

**Test.** `ZoneDown.ALeaderWhoseDiskHangsExitsInTime` and `ZoneDown.ALeaderWithASlowDisk…`.
