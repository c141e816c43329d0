# Some commands did not follow the members

**Found by** two independent tests of the operator's tools, and one of the core.

**How it showed.** `move-in` did not know a replica that had been a spare. `revoke`, `cordon` and `uncordon` called removed sequencers. A monitor whose file listed none of the replicas stayed unready.
A removed server exited 2, not 0, if its file was current. And `add-proxy` wrote a `[members]` table, which 0.2.0's command refuses.

**Cause.** Each command chose between the file and the log by itself.

**Fix.** They all ask for the saved members. A vacated seat keeps the version of its removal, which tells a removed index from a mistyped one. A file gets `[members]` only once replicas or sequencers differ.

A separate type for the resolved members would enforce this at compile time. It was not built; one test runs the commands with an outdated file instead.

**Cost.** One more round trip for those commands. A removed server with the highest index still exits 2 if it cannot ask the cluster, unless it was a founding replica.

**Test.** In `tests/faults`: `outdated_files.py commands`, `monitor` and `removed`; `beside_release_0_2.py shared-file`.
