# Which commands a server obeys

**The problem.** Servers spoke two encodings of orders and reports, one of them only for 0.2.0. Commands kept a record for its `accept-loss`, and searched for its clients before a change of replicas.
Once nothing is served below cluster version 3, none of that has a use. Old commands had also caused wrong answers: 0.3.0's `set-limit` passed by the record of the longest TTL, and every earlier `accept-loss` dropped confirmed writes.

| commands of | today |
|---|---|
| 0.2.0 | Refused. The server logs the address and the remedy. The command sees only silence, since it understands no refusal that would name one. |
| 0.3.0, 0.4.0 | Obeyed, but for `accept-loss`, which must bring [holds](bugs/a-cordon-beyond-the-sync-point.md). |

**We meant to refuse 0.3.0's commands too, and could not.** An order names no release, and those of 0.3.0 are byte for byte those of 0.4.0, whose commands must work through a roll. They have the same key file too.
So the danger was removed in its place: [no recovery trusts a record](the-longest-ttl.md) any more, and a raise from any command is as safe as any other.

**One piece of 0.2.0's encoding stays.** Each order still begins with a constant inquiry in it, and any answer that is not protobuf counts as a report of that release with no other field.
Without that, a running server of 0.2.0 would look stopped. A new replica would then start beside it, and `status` could name no remedy.

Of 0.3.0's spares, only the reading of their note of whom they replace is left, since a cluster can be lifted in the middle of a replacement.

## An independent reader's attempt to refute that

**The argument stands.** The reader compared the sources of 3615f92 and 8d013286, and ran neither.

- The two releases' golden `orders.bin` differ in one byte, which is the sample's own cluster version. 0.4.0 adds two optional fields to orders, and only a spare and the search for a proxy set them.
- `set-limit` reads the configuration and sends it back with the cluster's own version. Its limits and the challenge have the same fields in both, so a server has nothing to send that only 0.4.0 would echo.
- No report makes only 0.3.0 give up. It skips unknown fields, 0.4.0 added no enum value to them, and its `set-limit` does not look at how high the version is.

A server could refuse the orders of both releases once a later cluster version is finalized, since 0.4.0's commands are needed only through the roll.
