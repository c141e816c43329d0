# Each change rebuilt the logged members from its operator's file

**Found by** an independent test of the operator's tools, and a review of the design.

**How it showed.** Two operators gave two proxies one index. A removed proxy ran on once its index was reused. `accept-loss` brought a removed proxy back. An `add-proxy` with an older file overwrote logged addresses and zones.

**Cause.** `list_members` turned the merger of file and log back into a list, which lost whatever the file lacked, and each caller patched the result in its own way.

**Fix.** `seed_members` starts from the logged list, and takes from the file only what the log has never had. A change then edits its own seat. `replace` and `accept-loss` log the addresses that they have checked.
A proxy takes an index that none has had. Ids or addresses for 64 proxies would not fit the list, so a removed proxy can still run on once all 64 indexes have been used. [A later fix](a-proxys-index-was-not-reused.md) reuses them again.

A new id for a replaced replica would let the log outrank every file. It was not built, since a second `replace`, or a stand-in for `accept-loss`, could then no longer take its address from the file.

**Cost.** Proxies' indexes have gaps. `replace` of an added replica renews the view once. A zone that is logged can be changed in the file, but no longer taken away.

**Test.** In `tests/faults`: `outdated_files.py addresses`, `proxies` and `loss`.
