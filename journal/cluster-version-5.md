# Cluster version 5

Version 5 may change until 0.6.0 is released. This file keeps its list, and says why each format is as it is.

## The list

| change | why it needs the version |
|---|---|
| Disk format 15, backup format 11, and a mark in new keys | The files' layouts are those of version 4. Release 0.5.0 would replay such a log by the old rules, so it must refuse the files. |
| The latest `ShortenWait` counts until grants begin, and a longer one is then refused | Version 4 keeps the shortest, and answers alike. See [the bug](bugs/a-corrected-wait-was-ignored.md). |
| The operation `ShortenWaits`, the record `kAnchorWait`, and the tails' anchors at the end of `Holds` | A space refuses anchors for longer than the cluster refuses leases. See [the bug](bugs/the-wait-ignored-anchors.md). |
| A gang counts by its size until it ends; a spanning acquire counts the other lanes last; a preemptor takes its own wait's room | Some requests that were `full` are granted, and `principals` shows other counts. New members pay for removing old ones, and a table may have twice `max_leases` rows. See [the bug](bugs/what-had-ended-still-counted.md). |
| The release or expiry of a revoked lease says that it was revoked | `Circumstances` and a flag follow its `ChangeRecord`, and snapshots save it as `kRevokedEnd`. See [the bug](bugs/why-misled.md). |
| A writer that comes to renew anchors is admitted as a guest | Version 4 refuses that registration as `full`. See [the bug](bugs/a-full-table-ended-etcds-leases.md). |
| A keyed `Release` replaces a recorded pause | Version 4 replays the pause, so a cancelled wait is granted later. See [the bug](bugs/a-cancelled-wait-was-granted-after-a-pause.md). |
| A space with no room for a part drops its youngest upload, and a `Finish` that lacks parts frees the rest though the space is over its rate | Other commits get `Committed` or `CommitDeferred`. See [the bug](bugs/large-commits-blocked-each-other.md). |
| The step `Hide` of `RecordWrite`, and the row `kHidingSpace` | etcd's `Compact` raises the floor that readers see, and keeps the history for a `Changes` that names its end. The row is written only while that floor is above the kept one. See [the bug](bugs/compacted-at-one-front-only.md). |
| A space whose floor reaches its revision draws a token as its new revision | That happens by `Compact`, `Hide`, `restore` or `accept-loss`. See the same bug. |
| The message `RelayPlan` | A replica of 0.5.0 would relay nothing, and would hear no heartbeat while it is relayed. It stores nothing. See [relayed stamps](relayed-stamps.md). |
| No client is routed to a frontend that lacks the version | Only then does such a frontend meet requests that it cannot decode. It stores nothing. See [the bug](bugs/an-old-proxy-passed-as-healthy.md). |

The fix of the entry that crashes 0.5.0 is not on the list. That entry has no result to keep, so its fix applies at every version.

Three changes of recovery need no version either, since no replica executes them:

| change | what 0.5.0 does |
|---|---|
| A backup that may be stale has the line `may be stale` before its format | It refuses the file. |
| A first snapshot's prefix [names the log that it was made from](../src/protocol/first_snapshot.h) | It reads the prefix, whose two reused fields may hold any value. |
| A `Tail` may end with changes of rival times | Its `accept-loss` is not obeyed, so it gets no such tail. |

## The mark in new keys

A new cluster begins at the version that its keys are marked with. The marks of versions 3 and 4 stay, since frontends of 0.4.0 name their connections by the first, and 0.5.0 would otherwise begin such a cluster at version 3.
Version 5 takes the low half of the word whose high half is the mark of version 4. One key of 0.5.0 in four billion has that value by chance, and would make new disks at version 5.
The naming key keeps 128 random bits, so version 6 must replace this mark, and not add one.

## Pinning 0.5.0

Release 0.5.0 had no golden files of version 4, and commit 8d938d14 followed it while that version still counted as open. So the files were recorded by 9f0c80d8's own code, and then checked against the later code. All 129 tests agreed.

That commit renames names in 400 files, which no reader can check for one changed condition. So its `src/` was compared token by token, without comments, and with the one-for-one renames listed apart.

| what it changed | verdict |
|---|---|
| `src/leases`, `src/protocol`, `src/wire` | Only names. |
| `src/storage` | The flags with which zeros are written. No stored byte. |
| Reports and orders | Three fields at the ends of their structs. Release 0.5.0 skips them, and its silence reads as that of 0.4.0. |
| `Votes` with no digests | **The meaning of a field.** It now names a slot, and the sequencer ignored the reports of 0.5.0, which name none. [That is mended](bugs/a-late-report-of-a-slow-disk.md), with no need of the version. |

No golden file can see the last kind, since the bytes of both messages are valid.

**Wrong guesses.** We expected random logs in doubt to meet the entry that crashes 0.5.0, and planned to skip their seeds. None did, so these logs say little about the states next to that crash. The [machine's fuzzer](../tests/machine_fuzzer/README.md) compares those with 0.5.0.
And the stored cluster's first test demanded that records keep their revisions through `restore`, which gives each a new one by design.

The stored cluster has no lanes, which take 65,536 claims. Two recorded snapshots and a log of 68,000 leases pin those. No trial rolls from 0.5.0 with lanes.
