# Files that had missed a replica's move

**How it showed.** After `replace`, a command with the earlier file took that replica for dead (M4). So did a monitor. A spare could not act while that replica led, and would have joined with no link to it.

**Cause.** A file gives the address of every replica whose id it has, so that a replica can be moved while nothing can be logged. Every file has the founders. So only the servers knew of their moves.

| option | verdict |
|---|---|
| Log every move, and let the log outrank an older file. | By reasoning: a file with no version could then never move a replica, which is the documented way, and the only one in an outage. |
| Log the former address, and let the log outrank a file that has just that one. | By reasoning: it misses a second move, and blocks a move back to the first machine. |
| Take whatever address the servers use. | By reasoning: an operator whose file has other addresses on purpose, as across a NAT, would reach nobody. |
| **Ask the servers, and try both addresses.** | Chosen. |

**Fix.** `ReadMembers` can ask a server for the replicas' addresses that it sends to. If most answers differ from the file, `find_moves` surveys at both, and takes the address where the replica does better: a vote outranks an answer, and an answer outranks silence.
So an old machine that still runs misleads nobody. The result is never written to a file, because the file's address may be the next one, which the operator has just typed. For the same reason `replace`, `move-in` and `accept-loss` go by the file alone.
A spare and a monitor ask only when some replica does not vote and some server's digest of the addresses differs from theirs. A spare passes the moves on to the replica that it starts.

**Cost.** One more round trip for an operator's command, and two more surveys if its file is outdated. Servers of 0.4.0 do not answer the question, and neither does a server whose replicas' addresses exceed 800 bytes.

**Tests.** `outdated_files.py old-address`, which was expected to fail, `old-addresses` and `pending-move`.
