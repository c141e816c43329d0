# A request that crashes the state machine

Skipping has since been removed; see [remedies](remedies.md).

No such request is known. With a planted one, a single `acquire` killed three leaders in turn, and
killed them again at every restart. The only ways out were a new program, or a restore with its wait.

## The options

None was measured, since the choice is about safety.

| | why not |
|---|---|
| Catch the crash, and skip the request automatically | One replica's bad memory would make that replica differ from the rest. |
| Turn the slot into a no-op | The slot is saved, and its digest is in every later vote. It has other clients' requests too, and retries put the request in further slots. |
| A log entry that orders the skip | It would come after the slot, so every replica would have to stop before the slot and search ahead. |
| Refuse all that the connection sent from that slot on | If the request is a read, only leaders die, and the connection's later writes may have been answered. |
| Drop the request silently | The client would retry without knowing why. |

## The choice

The operator lists the request in every server's configuration, as the dying replicas name it: a slot,
and a hash of the connection and the body. The hash matches the client's retries too.

- **The client** gets a final failure. For a write it is stored like any result, so no other copy can
  run (P4), and if an earlier copy has run, the client gets that result instead (P3).
- **Replicas agree.** Servers with different lists ignore each other. A replica takes a new entry only
  if its snapshot is from before the slot, records the entry on its disk, and will not start without it.

## What is left to the operator

Execution is not recorded on disk. If a crash depends on chance, a leader may have executed the write
and answered before all replicas died, and skipping it would take back a saved result. So the
runbook asked for repeated deaths of a majority, and
lists this beside `vouch` as a way to break a promise. A crash outside any request, as in the expiry of
leases, is reported with its slot and cannot be skipped.
