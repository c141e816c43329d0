# Pinning a release

**The problem.** 3615f92 was released as 0.3.0, and the golden files and upgrade trials knew only 0.2.0. Many open bugs need another answer from the lease machine.
From cluster version 2 on, a replica stops when its fingerprint differs from the majority's. So one such fix without a new cluster version would stop replicas in the middle of a rolling upgrade, and no test would have failed.

## What was chosen

| question | options | choice |
|---|---|---|
| How is a log kept? | The log and every answer, which is tens of megabytes. Or a seeded generator, and digests at checkpoints. | Digests: all the logs of 0.3.0 take under 100 KB. A failure then names only a checkpoint, so `GOLDEN_TRACE=1` prints what the digests cover, for a `diff` of the two releases. |
| Which logs? | Stories, or random requests. | Both. Random requests seldom meet a gang of 70 that is half granted, so one story crosses 19 events with 6 stages and 4 sizes. The logs of version 1 also run at version 2. |
| Is a hash of the state enough? | | No. Replicas compare a running fingerprint, whose choice of rows and results is itself a format. It has a digest of its own. |
| Are reports compared byte for byte? | | No. They are protobuf, and may gain fields. The released bytes must decode to the same values. |
| How is the trail pinned? | Through its C++ functions, or the real program. | The program. It must give the release's answers from the release's files, and go on writing them with no gap. |

## How we know that it bites

- `gcov` over `src/leases/machine` and `tables` showed what the first logs missed: a gang over its quota of waiters, a denied `ReadGang`, and the history's ageing, which begins only at a million changes. Each now has a story.
  Of what a log can reach, three cases were still missed: a handle of a place that has expired and is not yet swept, a gang whose work finds its lease so, and a `GangPage` that is cut by its bytes.
- Five mutants make a change of the kind that the open bugs need, with no new version: `gang-retry-takes-its-own-wait`, `confirm-moves-the-connection`, `receipt-takes-the-last-salt`, `lone-revocation-becomes-an-action` and `fingerprints-cover-more-rows`.

## What went wrong

- `record` no longer worked for 0.2.0. Two golden tests had come to use names that 0.2.0 lacks, and CI does not run `record`. Run it after any edit of these tests.
- The mutant `journal-frame-gains-a-field` patched a struct that is no longer what is stored, so it changed no byte. It now patches `StoredHead`.
- A machine that was reloaded from a snapshot has no running fingerprint for that second. So both modes leave out each second that has a checkpoint.
- A stored cluster whose members have changed has its addresses in its log. So its test cannot draw a loopback address, as the others do.
