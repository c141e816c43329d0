# Replacing the frontends stranded quiet clients

**Found by:** independent tests of the operator's tools and of the clients' record.

**How it showed.** Both sequencers were replaced by the book, between two renewals. The holder went on calling the removed addresses, and a rival got its lease (M1). An idle client was stranded at any pace.

**Cause.** Addresses travelled only with answers, and a removed frontend left without a word.

**Fix.** A frontend leaves only once it has told its clients of the others, and a client sees to it that some frontend knows it.

- A leaving sequencer or proxy sends its route to every connection in its table, five times, 20 ms apart. It uses the usual messages, with an echo that it works out from the client's last timestamp, so clients of 0.3.0 follow it.
- A quiet client checks in with a lone `Preamble` after such a farewell, and every 10 s. Without that, a second round of replacements, or a frontend's restart, would leave nobody who knows it. A check-in counts neither as a call nor as evidence for lease time.

Pushing at every change of the route was rejected, since each failover would then cost a datagram for every connection. Waiting for acknowledgements was too: clients leave without a word, so a dead one looks like a deaf one.

A first version failed about one run in twenty under load. It sent no route while the list of frontends in service was empty, as it is just after a failover. A farewell now uses the last list that was not.

**What remains.** A client that is paused or cut off throughout the replacement of every frontend that it knows cannot be told (`replaced_frontends.py paused`). Neither can a quiet one if its frontend crashes and all others are replaced within 10 s. A client of 0.3.0 never checks in, so it gains one farewell for each call.

**Test.** `replaced_frontends.py`, and `TestAQuietClientChecksInAfterAFarewellAndThenRegularly` in Go.

**Cost.** An idle client exchanges two datagrams in 10 s, and an idle Go client now reads its clock every 100 ms, as one with a lease does. A frontend keeps 8 more bytes for each connection, and takes at least 80 ms to stop. It still stops after 2 s, however large its table.

## A client that had been offered no route

`replaced_frontends.py restarted` failed now and then, and never under a packet trace. We guessed that a controller had killed a sequencer, which was wrong.
With six runs on three cores, 25 of 60 failed. In the two whose logs were read, the client had made its only calls within 0.3 s of the first session's start.

Answers bring no route while the list of frontends in service is empty, as it is just then. And a client checked in only once it followed a route. So the restarted sequencers never heard of it.
Now a client checks in unless it has declined a route, in C++ and in Go. None of 48 such runs then failed. `Retrying.AQuietClientChecksIn…` shows it.
