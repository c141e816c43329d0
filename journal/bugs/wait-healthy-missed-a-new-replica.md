# `wait-healthy` overlooked a replica that was added while it waited

**Found by** a stray failure of `Zones.SparesReplaceDeadReplicasAndKeepTheBalance`.

**How it showed.** The command exited 0 while a spare was still a learner (D45).

**Cause.** It fetches the members' addresses every 5 s, and skipped a member whose address it lacked.

**Fix.** Such a member is an obstacle. **Cost.** The wait is up to 5 s longer after an addition.

**Test.** `outdated_files.py added-during-a-wait`.
