# A new member had no link to a replica that had moved

**Found by** an independent test of the fix in [files-that-missed-a-move](files-that-missed-a-move.md) (tools-t3).

**How it showed.** A file had missed `replace 4`. `add-replica` passed it on to a new voter, which sent to the old address. So did a spare with such a file, if it started before the others after a power cut. `wait-healthy` never returned (M4).

**Cause.** Commands, monitors and idle spares asked the servers for moves, but a server did not. `replace` checks the files of the servers of its time, and a later member was not among them.

| option | verdict, by reasoning |
|---|---|
| Take every address from the log. | The log lacks the founders' moves, and a move in an outage cannot be logged. The earlier record has the details. |
| Write the moves into the new file, and into `joined`. | A command cannot tell an outdated address from the next one, which the operator has just typed (`outdated_files.py pending-move`). |
| Follow the source of a replica's messages. | That follows a replaced machine as readily as its successor. |
| **A later member asks, as a command does.** | Chosen. |

**Fix.** A replica or sequencer with an id calls `find_moves_for` on another thread when it hears a [stranger](a-replaced-machine-passed-for-its-successor.md), at most every 2 s. Its own word is left out of the count.
It keeps the moves until it reads its file again. Founders do not ask, so that `replace` still names each one whose file was missed.

**Cost.** Such a member lacks the link for a moment after each start. While a replaced machine sends to it, it asks each server one question every 2 s. The file stays outdated.

**Tests.** `outdated_files.py added-replica`, `added-sequencer` and `spare-starts-first`.
