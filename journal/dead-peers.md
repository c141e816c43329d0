# A dead peer takes nothing from the others

## The problem

Two followers' machines were switched off, on the sequencers' subnet, under 500 calls a second. The service stalled for 2 s at a time, with repeated failovers.

Linux keeps a datagram for a neighbour that does not answer ARP for 3 s, and charges it to its socket meanwhile. Each neighbour may hold 212,992 bytes. A user
who is not root gets a send buffer of twice that on a stock kernel. So two dead machines fill it, and every send fails, also to the living.

The same holds for any socket with several destinations: a frontend's with dead clients, a controller's, a monitor's, a client's. It had been mended twice, each time for
one of them: [the monitor](bugs/monitors-socket.md) took a new port, and the check for old servers has a socket for each. Go's write does not even fail. It waits, with the client's lock held.

## The options

Only the last was built. The others were reasoned about.

| option | verdict |
|---|---|
| Ask for a larger `wmem_max` | The manual did. A pod cannot set it, and enough dead clients fill any buffer. |
| Send only a trickle to a peer that has been silent | Every port would need to know who is silent. The trickle for eight dead peers is 20 datagrams in 3 s, too few for a peer that is only mute. |
| A socket for each peer | It does not scale to clients. |
| A new port when the buffer is full | Peers, NATs and firewalls know a server by its port. It suits a client, at the price of a handshake, so Go does this. |
| **When the buffer is full, send from a second socket on the same port** | Taken. |

## The stand-in

A send that finds the buffer full opens a socket with `SO_REUSEPORT` on the same address, sends the rest of its batch from that, and closes it. A program of one
instruction keeps all arrivals on the first socket. Nothing knows which peer is dead, and nothing happens until a buffer is full. `UdpSocket::send` and `Trains::send` are the only two callers,
so it covers every server, command and library but Go's. The monitor's special case is gone.

A dead neighbour's queue drops its oldest datagram for each new one. So the stand-in's datagrams also free the first socket.

Two things can be lost, which the protocol bears. An ICMP error may go to a stand-in, for the microseconds that it lives. And the first stand-in of a socket is bound just before the program is attached, so it may get a datagram.
