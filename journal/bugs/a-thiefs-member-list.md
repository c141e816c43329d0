# A thief's member list outlasted the key

Whoever has `proxy.key` can pose as a sequencer to a proxy. A member list with version 1,000 then outranked every true one, so the proxy sent its calls to the thief's
addresses until it restarted, even after the key had been retired.

| option | |
|---|---|
| Authenticate both ways, so that proxies need no trust. | It puts cryptography for each call on the sequencer, which is what proxies are there to spare it. Not built. |
| Restart, or drop the list, at every retirement. | A proxy whose file is outdated depends on that list, and would be stranded. |
| Try the list and the file in turns after every retirement (674e1018). | Every honest proxy with an outdated file then loses service for turns of 2 s. |
| **Retire a list with the newest key that it was told under.** | Chosen. |

Sequencers repeat the true list ten times a second, so between a rotation and the retirement it arrives under the new key, and an honest proxy drops nothing.
A thief cannot repeat a list under that key. The rule compares the whole message, since a thief could otherwise raise only the rank of a list that the new key had vouched for.

A proxy that missed the whole rotation cannot tell its list from a thief's. It goes back to its file, and sends an empty datagram to the dropped list's sequencers until any sequencer answers.
A true one then tells it the list. A thief can neither read that datagram nor answer it. A proxy that a thief has misled, and whose file names no running sequencer, needs the new file.

Sequencers also forget where a proxy was, if they heard it only under a retired key. By reading, the rest of what a false sequencer tells a frontend (its session, oldest key, routes and allowances)
is replaced by the next true replies. A proxy that a thief has stopped must be started again.

`StolenProxyKey.NothingThatItMadeOutlastsARotationAndARetirement` plays the thief, and `OutdatedProxy.*` the honest proxies.
