# Tests of real processes had left the shipped failure timeout

**Found by:** a review of the tests at 3615f92.

**How it showed.** It did not. 25e1484e, c4e9a200 and b44a1470 gave tests a `failure_timeout` of 1 s, where users have 50 ms. That hid [commands that failed in an election](commands-in-an-election.md).

**Cause.** Those tests forbid failovers. At 50 ms a busy machine causes failovers that are right.

**Fix.** ctest runs 43 of them a second time at 50 ms, in the plain build, with `.shipped` after their names. That run has each test's own checks, as before those commits, and only prints unplanned failovers. The run at 1 s stays.

| tests | at 50 ms |
|---|---|
| 27 of `Access`, `Commands`, `Lifecycle` and `Proxies` | They must pass, whatever failovers come. |
| `Attacks.*`, two of `Health`, and `Lifecycle.LeadershipIsHandedOver…` | A failover undoes their set-up. So a run with an unplanned one counts as skipped, whatever its result. |
| `Health.FollowersWhoseDisksHang…`, `Health.ALinkBetweenFollowers…` | Not run. After a failover they wait for ever for a diagnosis that is no longer the right one. |
| those that had 1 s from their first version | Not run by ctest. `SHIPPED_TIMEOUT=1 build/processes_test` runs any of them. |

**Runs.** On a busy machine, 85 tests with a timeout of 1 s passed twice each at 50 ms, with no unplanned failover in those that look for one.
Then the 43 ran 20 times each, while a random replica or sequencer was stopped for 70 to 300 ms about every 0.7 s. About half of those runs had failovers by chance. They then ran 12 times more.
The 27 passed all 864 runs. The others failed 32 of 512, each after such a failover.

**What remains.** Only the simulator fails a test for a needless failover at 50 ms.

**Cost.** About three minutes of one cluster's time, in a queue that runs eleven at once.
