# Four mistakes between a file and the logged members

**Found by** an independent test of the operator's tools.

| how it showed | cause | fix | test, in `tests/faults` |
|---|---|---|---|
| Zones that were added after a spare had stepped in missed that replica, and the next spare put a majority in one zone. | The seat's empty zone overwrote the spare's. | An empty zone overwrites nothing. | `spares.py before-zones` |
| A running monitor did not follow `replace` of an added replica. | It applied each list to the result of the last, which then passed for a file that has the address. | It applies each to the file, as servers and spares do. | `outdated_files.py running-monitor` |
| "Use shorter names" did not help once any change had logged the founders' names. | Only `replace` logs an address, and it skips founders. | Each change takes the founders' addresses from the file. Every file has them, so an outdated one misleads nobody. | `outdated_files.py shorter-names` |
| After a change of every address, spares that were voters called themselves no member, and advised moving their data aside. | The file had no entry for those replicas, so everybody kept the logged address. | Only in part: the spare says to keep the data, and gives the steps that bring it back. The manual now begins with `members --save`. | `spares.py new-address` |

**Cost.** None.

## A spare moves its own replica

We had thought that the last could not be left to the spare, since the other servers must send to the new address too. To them, a spare that has moved and a new spare in the same entry are the same file.
That was wrong: the spare can tell the two apart by its disk, and the others follow the log. The journal's header has the replica's index, and the file `joined` has its id.

**Fix.** A spare that holds a member's disk, and whose file no longer has that member's address, logs its own address for it, as `replace` does. It first waits until that replica has been silent for `replace_after`, as before any replacement (Z6), so a copy takes nothing from a running original.
The disk is `away` at its new address, and the majority admits it as it does any other. Without a serving majority nothing can be logged, and the operator's steps remain.

**A sibling.** A replica that a spare ran took the members of its start for its file's, and a file's addresses outrank the log's. So it did not follow the logged move of an earlier spare. Its address book now begins from the real file.

**Tests.** `spares.py new-address-alone`, which was expected to fail, `new-address-beside-a-spare` and `copy-at-a-new-address`.
