# A replaced machine passed for its successor

**Found by** independent tests of the operator's tools (tools-t2) and of the core (core-t2). Both broke D34.

**How it showed.**

1. A spare had become a replica, and its machine was replaced. The old machine returned. When the successor was down for `replace_after`, the old machine logged its own address for the replica.
2. The peers then heard that machine as the replica, so no spare replaced it. A founder's old machine had the same effect.
3. With `multicast`, an old machine heard the stamps and pinged the sequencer. A replica that stopped cleanly counted it as up, did not park its disk, and stopped the group with its reboot.

**Causes.** The spare could not tell "my entry has a new address" from "the replica has moved away from me".
And nothing said which machine holds a place. `is_former_machine` knew a replaced one only while its successor was heard, and only for link checks.

**Fix.** A spare moves its replica only while the log still has the address in its `joined` file.

A place's holder is the machine that gets what is sent to the listed address. `ReplicaSources` remembers where the answers come from, since behind a NAT that is another address. Any other sender is a *stranger*.
A replica has such answers already, in its peers' `EchoReply`. A sequencer that hears an unlisted source sends a marked `LinkCheck` to the listed address, and replicas of 0.5.0 send that back too.
With `multicast` a sequencer drops strangers' messages. A replica reports whose link checks are a stranger's, and a spare does not count those.

| option | verdict, by reasoning |
|---|---|
| Count only the listed address. | It shuts out replicas behind a NAT, and those that listen on 0.0.0.0 and send from another address. |
| A replica pings only while it hears something at its own address. | This was the first plan. But the old machine may run an old release, and two old machines hear each other. |
| Remember for good that the listed address was heard. | One peer that restarts after the successor's death forgets it, and one peer's word stops the spare. |
| Leave strangers out of `ReplicaReport::hears`. | `accept-loss` uses that to find any machine that still runs, so it must keep them. |

**Cost.** One more comparison of addresses for each message from a replica, and one optional byte in a report. No message between servers is new.
A replica that its peers hear from an unlisted address, and that neither they nor the spare can reach, now counts as dead. Replicas and sequencers of 0.5.0 still count a stranger.

**Tests.** `spares.py replaced-spare` and `replaced-founder`, `multicast_sources.py replaced` and `other-source`, and `SpareWatching.DoesNotTakeAStrangerForTheReplica`.
