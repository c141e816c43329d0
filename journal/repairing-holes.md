# Repairing a damaged disk from its peers

**Problem.** One bad byte in the journal of each of three replicas, a different entry's in each, made all three disks `lost`. Only `accept-loss` went on, and it ends every lease. Yet each entry was sound on four disks.
Trusting the two whole disks is wrong, since a write may be on the other three alone (`DamagedDisks.AWriteThatOnlyTheDamagedDisksHaveIsKept`).

Every frame has the whole standing, and every entry has the digest of the log up to it. So the last frames say what the disk had promised and logged, whatever lies before them.

## Options

Only the last was built. The others were rejected by reasoning, so they have no numbers.

| option | verdict |
|---|---|
| Rebuild the damaged frame byte for byte, and check its link | The frame's head has to be guessed, and no peer knows it. It cannot mend a lost sector, or use a snapshot. |
| Let a replica with holes take part in elections | Every rule of the view change, and its models, would need another case. |
| A phase before the replica starts | It needs a rule for when to give up. Too early loses the cluster. Too late is worse than a lost disk, which a serving group admits at once, and which obeys `accept-loss`. |
| **Start as lost, and repair beside that** | Chosen. Nothing waits for the repair, so nothing gives up. Going back to the files from before an incident already existed for read errors, with its proof: a lost run gives no vote. |

## How it works

1. A start that finds damage is `lost`, as before. It now always notes an incident, so the earlier segments are not reused.
2. After four failure timeouts with no leader, `salvage` reads the earlier files past their damage. It finds frames by their salt, and checks each against the link that the frame before it claims.
3. `HoledLog` proves entries downwards from the last digest. Entries from before a hole are only candidates, like a peer's, so a hole may have truncated the log or raised the promise.
4. `HoleFetch` asks with a laggard's messages, which 0.4.0 answers too. A damaged peer also answers from beyond its own holes. If no entry comes, any snapshot of the same history that covers the hole will do.
5. The log is written back as one write that still says `lost`, and one more frame gives back the trust. The replica then starts again in the same process, and the usual recovery judges the disk. No format or message is new.

The trust is what the marker would have given without the damage. A stop at any point leaves the disk mended, or lost with its incident open (`Repair.AStopAtAnyWrite…`).

## Wrong guesses

- Closing the incident before the write, as a verification does, would let a crash between the two lose the disk for good. It is closed afterwards, which is still before any vote.
- To be no worse than a lost disk, the repair was going to stop once the lost run had promised a later view. But a leader that runs on asks for such promises as soon as it hears a lost follower, so that would stop all three repairs. It stops only once it has installed a view that gave its place a new generation.
- The first sweep failed 7 of 582 seeds, and the second 5. None was a wrong answer. The sweep demanded a repair in cases that are listed below, and I narrowed it three times: a power cut spares a replica that has not started since its crash; a disk with an earlier incident keeps its headers; and `trust-disks` is allowed once the repaired disks have elected a leader. Its last part still damages anything, and checks only safety.

## What stays lost

- A bad last frame. Without a marker a torn write looks the same, so a disk with both a hole and a torn tail stays lost after a reboot. Accepting it would be as safe as accepting any torn tail, but only while at most two disks have forgotten something.
- Slots that no running peer has, as entries or in a whole snapshot. Two damaged snapshots cannot mend each other, since their bytes differ. A running replica's memory is used only for its log.
- A hole after which no frame has an entry, unless a peer's snapshot reaches the log's end.
- A hole that a peer's snapshot has overtaken, if the damage has also hidden the log's birth: its first session, or every snapshot's header.
- A damaged header whose file no link can place, as when its first frame is gone too. With a marker that names a readable write, such a file only makes the disk unproven.
- Damage that 0.4.0 has judged without setting a file aside, since it noted no incident.
- `Standstill.TwoLaggardsCatchUp…` is unchanged: the only copy is in the leader's memory.

## A second round of damage

Two things that a repair left behind made the next one fail.

**Large frames.** One checksum covers a frame, and the log was written back as one frame for each segment. So a bad byte cost up to 8 MiB of entries, on every repaired disk alike.
An independent test met this under load, where one byte hid 23,000 slots (`repairs.py twice`).

| option | verdict |
|---|---|
| Smaller frames, each with its sync | No. A log of 100,000 slots would hold the replica's loop for minutes. |
| Smaller frames with one sync, and a flag that excuses a tear among them | No. It is a new format, which 0.4.0 could not open after a roll-back. |
| Read the entries inside a damaged frame, since each has its digest | It would also cover a laggard's large frames. But a bad length or a lost sector needs a search for the next entry, and a compressed frame has none to find. |
| **A frame for each entry, and the segment's header last** | Chosen. A file without a header holds nothing, so a tear is never seen. It takes two syncs for each segment, and no new format. |

We had thought that sharing a sync needs a way to tell a tear from damage. It only needs the tear to be invisible. Each entry now costs a frame's head, as it does in a quiet journal, and is not compressed.

**The first segment after damage** goes on from the last frame before the hole, and not from its predecessor's last. So if its header was damaged, no link showed that it is the newest.
To accept a link from the middle of a segment would also accept a file that a crash had abandoned there, and so an old promise. Instead the disk regains its trust in a further segment, which the usual link places.
That holds whether it was repaired or admitted (`Repair.MendsEveryHeader…`).

## Costs

- A repair holds the log since the snapshot in memory, and a fetched snapshot too. It reads and writes them on the replica's loop, which answers nothing meanwhile. Neither was measured with a large state.
- It writes that log a second time, so the journal can exceed its bound until the next snapshot.
- A disk that a view has already made a newcomer, unknown to it, comes back as its place's former holder. At the same home that counts as lost. On a machine with no id it counts as absent, until a serving group admits it or the operator empties it.
- A disk that is not lost pays one test of a pointer for each turn and each message.
