# A removed replica held up rotations and upgrades for 30 s

**Found by** a review of the operator's tools.

**How it showed.** Just after `remove-replica 4`, `rotate-cluster-key` exited 3 with the advice to list and start replica 4 (D27).
`upgrade finalize` was refused too. `upgrade status` said `rolling` above rows that were all new, and named neither that replica nor an old spare (N9).

**Cause.** Both steps [wait for every server that another has heard](steps-that-did-not-count-every-server.md) in the last 30 s, since the operator's file may lack it. They did not ask the log whether it had left.

**Fix.** `ClusterStatus::unlisted` leaves out a replica that the logged group does not have. A removed sequencer or proxy still counts, because it can serve clients under an old key until it exits.
At the stage `rolling`, `upgrade status` now ends with the obstacles that only its JSON had.

**Cost.** None.

**Test.** In `tests/faults`: `outdated_files.py rotation-after-a-removal`, and `beside_release_0_3.py after-a-removal` and `old-spare`.
