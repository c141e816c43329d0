# Only a founder proves a first start

**Problem.** Every set of disks from `init` began alike: `client.key` was in force, and the wait was the file's `max_ttl`. So a second set [revived a revoked key](bugs/a-stray-init.md), and forgot a raise of `max_ttl`.
New keys with a shorter `max_ttl` waited too briefly as well. `restore --replica` revived every key that `write-principal-key` had written. Three tests were expected to fail for this.

**The rule.** A history inherits no trust unless a founder begins it. A founder is a disk that `init --first` or `up` made together with the keys, and that first starts within a minute on that machine.

| the history begins | its first grant | its keys |
|---|---|---|
| with a founder | at once | `client.key`, as `init` wrote it |
| from `init`, without one | after `shorten-wait` | `default` has a fresh key that nobody holds; `write-principal-key` writes it |
| from `restore` | after `shorten-wait` | none; `write-principal-key` or `rotate-principal` issues a fresh one |

A fresh key has the date and random bits, so a script that takes the same steps twice gets two keys. `up` writes `client.key` if it is missing.

## How, with no new cluster version

The leader of the first view knows whether a founder voted. If none did, it logs two ordinary entries before the first session: a configuration whose TTL ceiling is `kUnknownTtl`,
and one batch in which the cluster key registers, rotates `default` with no grace, and says goodbye. Release 0.4.0 replays both. No client can come between them and the session, so the old key never works, even for a read.

A restore has no founder, and its first snapshot is made by the command. There every principal is suspended, with a previous key that was never issued. `confirm-principal` refuses that one.
This also ends [the grace for a key that nobody had](bugs/a-grace-for-a-key-that-nobody-had.md): a suspended key gets none, and no release's `write-principal-key` writes one.

## Options

| option | verdict |
|---|---|
| `init` never writes `client.key`; the running cluster always issues it. | As safe against this release's `init`, but every first start needs a new step, and a key cannot be copied to the clients before the start. The first key would also stay in force, for the `init` of 0.4.0 to write. |
| Suspend every key in a history with no founder (7633b4d9). | A script confirms the old key both times. It also changes a logged result. |
| `init` writes a random key, and leaves an order which one replica carries out once. | A client that calls before the order is denied for good. |
| `shorten-wait` ends the first key. | Until then the revoked key reads and joins lines, and the command of 0.4.0 would not end it. |
| **The first key works only in a founder's history.** | Chosen. `up`, `make up` and the package's steps are unchanged. The scripts that need a new step are those that need `shorten-wait` anyway. |

## What else changed

- The founding window was a minute, or `max_ttl` if that was less, since other disks could grant after `max_ttl`. They no longer can, so it is a minute. Otherwise a cluster with a `max_ttl` of 1 s would rarely have a founder.
- `shorten-wait` sits out that window. Keys that are made with no founder are dated a minute back, so that the command of any release has nothing to wait for.
- The note of revoked keys, which stopped `init` on one machine, is deleted.

## What it costs, and what is left

- A founder that starts late used to cost ten minutes. It now costs two commands, and a `client.key` that was handed out must be replaced. `init` and `status` name both.
- In such a cluster the logged ceiling says nothing of its own limits until the first `set-limit`. `limits` then shows the one in force.
- A false `--first` is still the operator's word.
- The first leader decides. If it runs 0.4.0, the history begins as in that release.
- A founder that starts in its minute, after another set of disks has already served in that same minute, has `client.key` in force though that set may have revoked `default`.
