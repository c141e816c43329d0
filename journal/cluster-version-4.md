# Cluster version 4

Version 4 may change until 0.5.0 is released. This file keeps its list, and says why each format is as it is.

## The list

| change | state |
|---|---|
| Compact batches | built |
| Results by place, several slots to a datagram, with no padding | built |
| Disk format 14, backup format 10, and a mark in new keys | built. The files' layouts are those of version 3. |
| The journal is not compressed | built |
| One bit of doubt in each batch | [built](doubt-and-rivals.md), with a principal's rival's time. The batch's mark has six more free bits. |
| `Votes` with no digests, from a replica that waits for its disk | [built](doubt-and-rivals.md#three-regressions) |
| A late `Confirm` takes a turn back from a later waiter | [built](doubt-and-rivals.md#three-regressions) |
| A `YourTurn` for a gang, and longer turns where pauses are long | [built](waiters-are-told.md). Neither changes a format. |
| [Lanes by name](lanes.md), and their two records in a snapshot | built |
| Permanent records, committed in parts | [built](records.md), with [anchors](anchors.md). A part is an ordinary request. |
| `AcquireSome` | [built](some-of-a-pool.md) |
| The circumstances of an expiry or a preemption, in the history and its snapshot | [built](why-a-lease-ended.md) |
| Compact `Forward`s and `Answers` | [built](#the-proxies-link). They store nothing, but wait for the version as any new message does. |
| A first `Get` or `Inspect` that cannot list all the holders lists only a few | [built](short-answers.md). It changes no request, and stores nothing. |
| Messages in pieces, for a small MTU | [built](small-mtus.md). It needs no cluster version. |

## The problem

On separate machines the sequencer's link was the limit. It carried 520 bytes for each operation of `region`: five copies of each stamp, the results,
and the proxies' calls and answers. A slot held 25 requests, and every loop pays for each slot. The aim was 220 bytes, and a third off each loop.

**The aim of 220 bytes is missed.** The link carried 364 with compact batches, and about 300 with [the proxies' messages](#the-proxies-link). [Its table](#what-the-link-carries) says where the rest is. The loops have since been [profiled](cpu-outside-execution.md).

## The traffic

The logs are those of `tidelock bench --folder` at a fifth of the rate, on a busy machine, with 500,000 preloaded leases: 1.2 million requests from six
steady seconds of each.

| | renewals | acquires | releases | keep-alives | logged reads |
|---|---|---|---|---|---|
| `region` | 70%, of 24 bytes | 16%, of 64 | 7%, of 23 | 1% | 6% |
| `region-churn` | none | 39%, of 73 | 26%, of 23 | 35%, of 17 | none |

Most of these clients share a few connections, as behind gateways. A client with its own connection costs 17 bytes in every batch, in any encoding below.

## Batches

Each row adds to the one above, until the rule. Cells are bytes for each request, with the requests in a full slot. c58d09ef has the program.

| encoding | `region` | `region-churn` | |
|---|---|---|---|
| plain | 51.6 (25) | 62.3 (20) | |
| each caller once | 43.4 | 58.6 | taken |
| calls as steps | 41.8 | 57.8 | taken |
| writes and keep-alives without their tags and what they acknowledge | 38.4 | 56.1 | only for renewals and releases |
| tokens as steps | 34.5 | 55.0 | taken |
| clients as steps | 34.5 (37) | 54.9 (23) | taken: after a restore or a loss, a client's id has eight bytes |
| --- | | | |
| and credentials only when they change | 34.1 | 54.2 | as steps, which keeps them to one byte |
| and names that share a prefix with the last | 34.1 | 53.8 | no: every acquire would be copied to be read |
| with tokens 16 times as far apart; 256 times | 35.2; 35.5 | 55.0; 55.2 | the price of lanes |
| with 1,100 bytes in a batch | 34.7 (31) | 54.9 (19) | the price of a small MTU |
| with 255 requests in a batch, not 64 | 34.5 | 54.9 | no: the bound keeps a slot's worst time |
| LZ4 of each plain batch instead | 40.6 | 53.4 | no: it cannot tell whether the next request fits |

The rows that lost were counted and not timed. What was built, by `tests/micro/batch_costs` on another 20,000 requests of each log, with headers:

| | bytes | ns to write, in the sequencer | ns to read, in execution |
|---|---|---|---|
| `region`: plain, compact | 52.7, 37.2 | 7, 35 | 9, 21 |
| `region-churn`: plain, compact | 63.2, 54.0 | 9, 32 | 10, 15 |

So execution, which is the group's limit, pays 5 to 12 ns more for each request. That is why only renewals and releases are rewritten: any other body is executed from
where it lies. The parser writes the old body back, so the lease machine knows one encoding. Decoding straight to its `ShortWrite` would win those 12 ns back, and more.

**A wrong guess:** that a compact request takes 27 bytes, as it had in a prototype. That was for renewals alone, from few connections. Secrets, values and connections are random.

[`compact_batch.h`](../src/protocol/compact_batch.h) has the format:

```
batch   80 00 | clock | withheld | date or 0 | item...
item    head | caller and call | body
head    5 bits: 0 for a new caller, or the Nth of this batch; 2 bits: whole, renewal or release; 1 bit: `acknowledged` follows
caller  new: 16 bytes of connection, a step of credential, and the call. Known: a step from its last call.
body    whole: its length and bytes. Otherwise a step of client, the number, a step of token, and 8 bytes of secret.
```

- **A batch says which encoding it has.** A plain one begins with a varint, and `80 00` is no varint. A new kind of `Entry` would have needed a second `Stamp` too,
  and choosing by the log's version would have stopped a sequencer of 0.4.0 from serving after a finalize.
- **It decodes by itself,** since any other slot may become a no-op. Numbering the connections for a whole session would save another 6 and 10 bytes (estimated),
  but snapshots, repairs and the tails of `accept-loss` would all need that table.
- **Connections keep all 16 bytes.** They decide who owns a client.
- **Any body comes back whole.** The lease machine's tags only decide the size, so a later change of requests cannot make the format wrong.

## Results

An output repeated its connection and call, which the sequencer knows, and a datagram of over 650 bytes was padded to 1,452 so that it could join a train.
Now an output is its request's place in the batch and its body. A notice, or an answer out of order, is named in full.

Each part carries the hash of its batch. A place in any other batch would give one client another's grant, and only the session's number would stand against
that. It costs a quarter of a byte for each request. Leaving out the place of an answer that follows the last one would save one byte in 364, and was not built.

Results are by place exactly when their batch is compact. So a sequencer of 0.4.0 gets none.

## The change of version

A replica of 0.4.0 would vote for a compact batch, and skip it as malformed. So a session begins with plain batches. A leader that gets one, and has version 4
*saved*, sends `VersionSaved`, and only then does the sequencer change over. By then no older replica can be in any view. A sequencer of 0.4.0 drops the message,
counts it as malformed, and goes on serving. The simulator checks that no batch is compact before the version is saved.

- A replica that missed the finalize can still log compact batches in its old view. So one of those raises its disk's format, as the configuration does.
- **A spare of 0.4.0 passed for a new one,** as the fault case `old-spare` showed. Finalize had known an old spare by its silence, and 0.4.0's is not silent. A spare now says which version it has.
- New keys have both marks. A frontend of 0.4.0 names its connections by the mark of version 3, and must name them as ours do.
- With one version to serve, every new log had begun at the latest. It again begins at the version of its disks and keys, so 0.4.0 can run what its `init` made.
- The sequencer's window, and the work between snapshots, are bounds on time. They count what a batch would take in the plain encoding.
  Otherwise the frontends' windows, which follow the sequencer's, would have shrunk with the bytes.

## The MTU

An MTU of 1,280 over IPv6 leaves 1,232 bytes, and 1,173 after the seal and the charter. A stamp's own fields take up to 50, a batch's header 19 and a caller 37.
So a body of over about 1,070 bytes cannot be sure to travel whole, and clients may send 1,200.

| option | verdict |
|---|---|
| Lower the bound on requests | No. It breaks programs, and old logs, configurations and snapshots' chunks must still cross the same path. |
| Split a request over slots | No. Either slot may become a no-op, and the machine would hold halves. |
| IP fragments | No. Paths drop them, and Linux keeps half-lost ones for a minute, until it drops all. |
| **Split a message into two sealed pieces, below the protocol** | Yes. |

**No format knows the MTU.** `kMaxMessage` bounds a message, and not a datagram. A sender fills its batches to what the path takes, which `BatchRoom` already
does, and sends a larger request alone. The channel cuts any message that is still too long in two. The receiver keeps one first piece for each sender and drops it at
the next, so nothing piles up. To lose either piece is to lose the message, which the protocol already bears. Clients need the same, in their own protocol's next version.

[small-mtus](small-mtus.md) says what was built. A commit's parts should have at most 1,050 bytes, not 1,100, so that they never need pieces.

## What the link carries

Bytes for each operation, with IPv4 headers, counted at `sendmmsg`. There were four proxies and 1% loss, at 0.15 of each workload's rate on a busy machine, one run each.
Slots are fuller at the full rate.

| | `region`: version 3 | 4 | `region-churn`: 3 | 4 |
|---|---|---|---|---|
| to the replicas: stamps and reads | 319 | 215 | 357 | 286 |
| from them: results, votes and reads' results | 81 | 27 | 118 | 58 |
| from the proxies | 71 | 72 | 79 | 80 |
| to them | 51 | 51 | 67 | 67 |
| **all** | **521** | **364** | **621** | **490** |
| datagrams | 0.44 | 0.34 | 0.53 | 0.46 |

## The proxies' link

A `CompactForward` holds a compact batch with no clock. A `CompactAnswers` names each call by a ticket, which is its number among those that the frontend has forwarded with that priority.
These runs were counted in the same way, on a busier machine, before [datagrams became smaller](small-mtus.md). `region` ran twice with the compact messages.

| | `region`: plain | compact | `region-churn`: plain | compact |
|---|---|---|---|---|
| from the proxies | 72 | 47, 47 | 79 | 60 |
| to them | 51 | 22, 22 | 66 | 39 |
| with the replicas, which did not change | 230 | 227, 225 | 315 | 320 |
| **all** | **352** | **297, 295** | **461** | **419** |
| datagrams | 0.30 | 0.26, 0.26 | 0.38 | 0.36 |

With the smaller datagrams, `region-churn` took 408. `region` took 296, and 354 in a run at a load of over 130, in which every link carried more.

| how an answer names its call | verdict |
|---|---|
| Each connection once in a datagram, as in a batch | Not built. It saves nothing for a client that has its own connection. |
| A part of the connection's id | No. A clash would give one client another's grant. |
| Its place, carried through the queue, the batch and the read path | Not built. It touches every path of the sequencer. |
| **A ticket, from a table that may forget** | Chosen. A row states what one incarnation of a frontend said of its own call, which stays true. Without a row, the answer names its call in full. |

A frontend inside the stamping sequencer has no link, and keeps the plain messages. For the others the sequencer decodes each request once more, which was not timed.

**A wrong guess:** that a ticket is of no use once its `Forward` is finished. That news can overtake the answers, and each such call then waited for another round. Two floods of the simulated fleet, whose network has jitter, caught it.
A frontend now keeps its last 1,024 spent tickets of each priority.

No encoding reaches 220 with five copies, since the stamps alone take nearly that. Three copies, of which two are passed on, would leave about 215 (estimated). They are not built: a lost copy would then cost two replicas their stamp.

## An independent attack

A tester who wrote none of this read the batch's writer and parser, the results by place and the change of version, and ran `tests/promises/trials/finalizing.py` at 1c91f86a.
Each trial records about 1,500 calls a second from C++, Go and Python, and readers that bypass the log, at 1% loss. **No run gave a wrong answer.** The last row, and one more run of each of the first three, had the lanes of 923225e2. None had doubt or records.

| trial | runs | what was reached |
|---|---|---|
| `finalize_cut_short` | 13 | The power failed with format 14 on one to five disks. The other replicas and all frontends went back to 0.4.0, and some new ones started late. |
| `finalize_missed` | 5 | Two replicas missed the finalize, and one then ran 0.4.0 beside compact stamps. The leader died, frontends went back and forth, and random faults and a power cut followed. |
| `finalize_lost` | 4 | `accept-loss` from the two disks that missed it kept a cordon that only a compact batch had. A backup of the lost history was restored. |
| `repeated_damage` | 4 | 80 repairs of compact logs, of which 60 were of disks that had been repaired. |
| `finalize_into_lanes` | 3 | A state of over 70,000 leases, so that lanes begin at the finalize. Two replicas missed it, the leader died, and a power cut left one disk empty. |

- One further run of `finalize_missed` stopped for good, by the trial's mistake: it cut the power while a replica was still on 0.4.0, and after a power cut every disk is needed. That replica now goes forward first.
- A replica of 0.4.0 that missed the finalize fetches a snapshot of version 4, stores it, and exits. From then on that release refuses the disk, and this one opens it.
- The first seven runs of `finalize_cut_short` never cut the power before three disks had the format. The trial now polls without a pause.

## What is not known

- **The loops' time.** `region` has 30% fewer slots, and `region-churn` 15%, so a third off each loop is unlikely from that alone.
- **Whether dropping the journal's LZ4 pays.** It rests on a prototype's profile, in which LZ4 was 21% of a loop. Real values may compress better than the bench's, which are random letters.

## Stories that pass by luck

Any new message changes the simulator's draws. Three stories then failed at their fixed seed, so each was run with other seeds at both versions.

| story | fails at version 3 | at 4 | |
|---|---|---|---|
| `ReadInAGroupOfThree.IsNotRunOnADeposedLeadersSpeculativeState` | 5 of 10 | 4 of 10 | Its read could go to the other follower. Now it cannot, and 16 seeds pass at each version. |
| `OverloadedFrontend.KeepsHoldersSafeAndLeaseTimeRunningAndRecovers` | 4 of 12 | 3 of 12 | [An open bug](bugs/two-bounds-that-one-seed-hid.md). |
| `UrgentFlood.OfSeveralHostsBesideOrdinaryCallsStaysWithinTheirPrincipalsRate` | 1 of 10 | 2 of 10 | Likewise. |
