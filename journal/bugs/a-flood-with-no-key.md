# A flood with no key slowed lease time

**Who found it.** A review of flow control.

**How it showed.** While a stranger sent the only proxy forged calls, a dead holder's lease of 3 s was still held after 12 s (P8a).

**Cause.** The full socket dropped renewals with the flood, so the frontend was right to call itself late. To ignore those drops would end running holders' leases. The flood has to stay out of the socket.

| what the kernel could go by | |
|---|---|
| a list of bad source addresses | Sources can be forged, a holder's too. |
| a bitmap of known connections | A classic filter has room for some 16,000 bits. It also shuts out a holder whose own frontend has just died. |
| a new field in each datagram | Released clients lack it, so a flood would imitate them. |
| **secret bytes in what clients send back anyway** | Kept. No client changes. |

Only the last was built.

**Fix.** Frontends end each cookie and each connection id with four bytes that come from the cluster's naming key. If datagrams without them help to fill a socket, a filter drops all such for a second.
A first hello cannot have them, and was already shed. On real processes the lease now passes on after 3.0 s, while the kernel drops 8 million datagrams.

**Cost.** Cookies and ids have 96 pseudorandom bits, where they had 128. Both are keyed, so each guess takes a datagram or a handshake. Screened datagrams get no rejection, and only the kernel counts them.
A frontend of 0.3.0 in a new cluster gives ids without the watchword. A client that shakes hands with both releases then gets two ids, and must register again. A frontend that meets such an id stops screening calls.

**Test.** `faults/keyless_flood.py`, `FloodedSocket.StrangersDelayNoHandover…` and `Shedding.*`.

**Still open.** A client's id must outlast an upgrade, so a cluster with keys from 0.3.0 screens everything but forged calls. And whoever has had a key, or can read the clients' traffic, can copy the watchword.
