# Layout and names

A review at 8d013286 found 56 files in `src/admin`, 39 loose files in `src/leases`, and many words of our own where the field has one.

## Old words and new

One commit replaced these in the code and in `docs/internals`. Older entries of this journal keep the old words, and so does whatever a user's program, file or dashboard can see:
the clients' APIs, flags, settings, metrics, JSON keys, messages, names of files on disk, and the labels of test vectors. The models in `spec/` keep them too.

| old | new |
|---|---|
| saved, a save (of a slot) | committed, a commit |
| journal (of a replica) | write-ahead log, `Wal` |
| a replica's `Standing`; `Ledger`; `Charter` | `HardState`; `LogStore`; `ConfigFingerprint` |
| belief; `believe_until` | local validity; `validity_end` |
| line; place; turn; `YourTurn` | wait queue; waiter; offer; `Offer` |
| the lease machine's `Witness` | `AuditContext` |
| the sequencer's `Relay` | `CommitTracker` |
| the client's `Stream`, later `Window` | `SendWindow` |
| patience; `KeyPatience` | timeout; `KeyRetry` |
| patrol; train; watchword | garbage collection; GSO batch; cookie tag |
| `Seat` in a member list, in `http::Roster`, in a timer's `Schedule` | `MemberEntry`, `Entry`, `Cell`. A keep-alive's `Seat` is the one that is left. |

Most of these words have a second sense, which stays: a saved handle, a replica's place in the group, a turn of a loop, a lease's standing. So each word was replaced only in listed files, and every changed comment was read.
The first attempt turned each link to this journal into "WAL", and "no line may be weakened" into "no wait queue may be weakened". A waiter still *keeps its place*, since that is plain English.

## The folders

`admin` could not be split as it stood. The diagnosis needed the stage of an upgrade, that needed the idle spares, and a spare's process needed the diagnosis.
Each of the last two files mixed a question about the servers' reports with a command. With the questions in `status/`, the six folders depend one way, and `tools/layers` checks it.

The review proposed a top-level `operations/` for the loose files of `leases`. They became four subfolders instead, which keeps one library and one namespace, so only `#include` lines changed.
The golden tests also compile against the releases, so `tests/golden/record` maps the paths back.

## One procedure for beginning a history: not done

The review asked `init`, `restore` and `accept-loss` to share one. They already share [each step that two of them need](../docs/internals/architecture.md#beginning-a-history), but only the check of the date is in all three.
`init` has no first state, and its first view chooses the first token. `accept-loss` makes no keys and no disks: running replicas do its work, on its order.
One function would be three branches. A real merger would have `init` write a snapshot, or `accept-loss` work on stopped disks, and either changes what is stored or what an operator does. This was reasoned, not tried.

## A shorter manual of the internals: little was gained

The target was under 900 words for flow control. After the repetition between `frontends.md` and `protocol.md` was removed, the frontend's six rules take 400 words and the client's 830.
What is left are rules that both clients implement, so only deleting mechanisms would shorten it. All the internals fell from 45,900 words to 45,400.
