# Three steps that need every server left one out

**Found by** two independent tests of upgrades and rotations.

**How it showed.** `upgrade finalize` cut off a proxy of 0.2.0 that the operator's file lacked. It also went ahead after sequencers had gone back while it waited for a leader. A rotation exited 0 and left an idle spare with a dead key.

**Cause.** Each counted the servers in its own file, and finalize counted them once.

**Fix.** `ClusterStatus::unlisted` gives the servers that others hear, for both commands. `change_config` takes an objection, and judges the survey just before each order with it; changes of members use that too.
An idle spare has no address to ask at, so it names itself and its keys in its own surveys, and the replicas pass that on.

**Cost.** At first a listed spare that was silent held up a rotation too, which was [undone](spares-across-releases.md). Finalize waits for 30 s after an unlisted server has stopped. `Inquire` and `ReplicaReport` gain a field each.

**Test.** In `tests/faults`: `beside_release_0_2.py unlisted-proxy` and `going-back`; `spares.py rotation`.
