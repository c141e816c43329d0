# A new proxy no longer got the lowest free index

**Found by** an independent test of changes of members, written for release 0.3.0.

**How it showed.** A script removed proxy 1, added a proxy, and started `tidelock proxy 1`, which exited as removed. And once all 64 indexes had been used, a removed proxy ran on beside its successor (M4).

**Cause.** The log knew a proxy only by its index. So [an earlier fix](members-rebuilt-from-a-file.md) could tell a removed proxy to exit only by keeping that index vacant.

**Fix.** From cluster version 3 on, the member list records each addition and removal of a proxy: four bytes, with the index and a hash of the two addresses. A proxy exits if the record has its removal, and its index is reused at once.
An index whose last proxy the record does not name is still reused last. Released servers decode no further field, so the record lies in one that the last replica's seat never uses.

Logging the present proxy's address, and stopping every other, would have needed no history. It was rejected, since a proxy could then no longer move by a change of its file. An `id` in the file was too: both releases refuse that key.

**Two flaws of that fix** (aa02cc4d) were found by an independent test of the operator's tools.

- Whatever rewrote the last seat erased the record, and a removed proxy ran again: any change in a group founded with seven, a spare's replacement of replica 6, and the command of 0.3.0.
  Now whoever edits seats stores the record last, and the leader refuses a list that drops it. Carrying it over was rejected: 0.3.0's command compares the logged list with its order, and would say that its change was not made.
  `outdated_files.py seven`, `Resizing.AListThatDropsTheRecordOfProxiesIsRefused`.
- A proxy with a reused index exited if a sequencer told it the list from before its addition. The file now gets the members' version when an index is reused, and so outranks that list. Release 0.2.0 refuses such a file. `outdated_files.py added-again`.

**Two more flaws** were found by reading, and then shown on a running cluster.

- A removed proxy that had moved ran on if the remover's file lacked the move, since the record got the old addresses. The sequencers remember where they last heard each proxy, so `remove-proxy` now asks them.
  If that is not the address in its file, it logs none, and the index is reused last. The command waits 2 s for that answer if no sequencer has ever heard the proxy. `outdated_files.py heard-elsewhere`; `unmoved-proxies` shows that other indexes are still reused.
- An addition at the same addresses erased the removal from the record. So if the command died before it wrote its file, a second run did not know that the index was reused, and wrote no version.
  The removal now stays, and the addition outranks it. `outdated_files.py added-again-twice`.

**A live proxy exited as removed** (M1), as an independent test of the operator's tools found. It had moved to the machine of its predecessor, whose addresses the record called removed, and the next change of members outranked its file.
An addition that reuses an index now records its version, in about eight bytes. A file with that version or a later one describes the successor, at whatever address. `outdated_files.py moved-back`.
A file that lacks that version, because its entry was written by hand, still looks like the predecessor's own, so that proxy still exits.
The two files can be the same byte for byte, and only the predecessor must exit. `outdated_files.py moved-back-by-hand` is expected to fail.

**What remains.** 0.3.0's `accept-loss` still drops the record (`beside_release_0_3.py old-accept-loss`).
The record has the room that the list's 800 bytes leave, which is about 140 removals with IP addresses, and then drops its oldest.
Nor does it know an address that only the removed proxy's own file had, if no running sequencer has heard it there, or if only the client address differs. Such a proxy runs on if its index was reused, as in 0.3.0.
That proxy and a successor that has moved both have a reused index and unknown addresses, but only the first must exit. Their files' versions would tell them apart, but a file that is kept by hand has none, and a member would then exit as removed.

**Cost.** The member list, which servers send each other every 100 ms, grows to 800 bytes at most.

**Test.** `outdated_files.py proxies`. `outdated_files.py moved-proxy` is expected to fail.
