# Four mistakes between a file and the logged members

**Found by** an independent test of the operator's tools.

| how it showed | cause | fix | test, in `tests/faults` |
|---|---|---|---|
| Zones that were added after a spare had stepped in missed that replica, and the next spare put a majority in one zone. | The seat's empty zone overwrote the spare's. | An empty zone overwrites nothing. | `spares.py before-zones` |
| A running monitor did not follow `replace` of an added replica. | It applied each list to the result of the last, which then passed for a file that has the address. | It applies each to the file, as servers and spares do. | `outdated_files.py running-monitor` |
| "Use shorter names" did not help once any change had logged the founders' names. | Only `replace` logs an address, and it skips founders. | Each change takes the founders' addresses from the file. Every file has them, so an outdated one misleads nobody. | `outdated_files.py shorter-names` |
| After a change of every address, spares that were voters called themselves no member, and advised moving their data aside. | The file had no entry for those replicas, so everybody kept the logged address. | Only in part: the spare says to keep the data, and gives the steps that bring it back. The manual now begins with `members --save`. | `spares.py new-address` |

The last cannot be left to the spare, since the other servers must send to the new address too. To them, a spare that has moved and a new spare in the same entry are the same file. The first needs the voter's address changed, and the second needs it kept.

**Cost.** None.
