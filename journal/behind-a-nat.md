# A client that each sequencer knows by another address

A test of `tidelock run` failed now and then with five seconds of silence. Its relay has a socket for each
sequencer, as a NAT that picks a port for each destination would, and a connection's key is for one address.

A trace showed the loop. The standby welcomes the client. The stamping sequencer rejects that key. The
client then greets both; the standby is asked first, so its welcome comes first and the other's is ignored.
Through such a relay, 7 of 30 new clients got no answer within a second while sequencer 1 stamped, and none
failed while sequencer 0 did.

Giving the relay one socket would have hidden it. A key for each sequencer would be the thorough cure, but
changes every client's channel; it was not tried. Instead a welcomed client greets only a sequencer that
has rejected it: 0 of 30 then failed. Behind such a NAT a failover still costs a handshake, and so can a
probe of the standby. The Go and Python clients follow the same rule, but only the C++ one is tested so.
