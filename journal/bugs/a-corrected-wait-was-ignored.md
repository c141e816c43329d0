# A corrected `shorten-wait` was ignored, and exited 0

**Found by:** an independent test of 9f0c80d8, user-2.

**How it showed.** An operator typed `10s` for `10m`, and at once ran the command again. It said "leases are granted in 9.8s", and two clients were then `safe()` on one name.

**Cause.** The machine kept the shortest word, so that repeating one changed nothing.

**Fix.** From cluster version 5 on, the latest word counts until grants begin. The refusal of a word below a known lease stays. The machine notes when grants really began, and afterwards refuses a word that this wait did not cover.
A cluster that had no wait takes any word, since scripts run the command after every first start.

Below version 5 the result must stay. So the command reads the log of actions, and refuses if an earlier word was shorter. It looks again afterwards, since two commands can race. That works with servers of 0.5.0 too.

**Wrong guess.** The answer's remaining time seemed enough to tell whether a word counted. It is not, since the time already served counts, and no report has that.

**Cost.** A script that repeats the command with a longer TTL, once grants have begun, now fails. Below version 5 the command makes two more reads.

**Tests.** `Successor.TheLatestWordCounts…`, `SuccessorAtVersion4.*`, and `test_at_its_version_a_corrected_shorten_wait_is_refused` on real processes.
Two stories asked for the remaining wait with a word of an hour, which now counts. They read the census instead.
