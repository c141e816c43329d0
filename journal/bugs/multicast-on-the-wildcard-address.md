# With `multicast`, servers on 0.0.0.0 never served

**Found by** an independent test of the core (core-t1).

**How it showed.** With `--listen 0.0.0.0` and a second network that had the default route, the replicas heard no stamps. With no default route they exited (D71, D81).

**Cause.** Linux takes a group's interface from the socket's address, and for the wildcard from the default route. Reading the code showed a second failure: a group on the replicas' own port, as in the manual's example, could not be bound beside the wildcard.

**Fix.** Such a server joins and sends on the interface that has its advertised address. If the machine lacks that address, the default route still decides.
`IP_MULTICAST_IF` keeps an interface's index, which goes stale when the interface is made anew, so a sequencer sets it again ten times a second. A replica's socket shares its port with the group's.

**Cost.** Those ten system calls, only with both settings.

**Tests.** `multicast_interfaces.py sequencer wildcard` and `replica wildcard`.
