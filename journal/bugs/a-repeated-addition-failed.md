# A repeated `add-proxy` or `add-sequencer` failed

**Found by** a review of the operator's tools.

**How it showed.** After "it is safe to run this again", the second run exited 2 for an address that was used twice. If the first run had not written its file, `add-proxy` logged the proxy under a second index.

**Cause.** Only `add-replica` looked for the work of an earlier run.

**Fix.** Both now answer with the server that has those addresses, and write the file. A proxy is found in [the record of proxies](a-proxys-index-was-not-reused.md), so that needs cluster version 3.

**Test.** `outdated_files.py repeated`. **Cost.** None.
