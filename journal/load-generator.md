# The load generator

**The problem.** It must offer the load of 30,400 clients, each with a socket and the shipped client
code, without becoming the limit or adding to p99.

**Every figure here is from a machine whose 32 cores were saturated by other work** (load average 20
to 50). They show what the generator's time goes on, not what it or the service can do. Its targets
of 1.5 million operations a second, and 2 million on shared sockets, have not been shown.

**Shape** (reasoned, not compared). Processes, because of the limit on descriptors; one event loop in
each; a timing wheel of 8 us with one live alarm for each socket. Workers sleep rather than spin, so
that the bench also runs on two cores. Records go to memory that was touched beforehand, and are
checked afterwards, so that checking cannot slow the run.

**Two kinds of record.** Latency needs the moment that an operation was due, which only the load
knows. The checker needs every request, including the confirmations, renewals and releases that the
library makes by itself, which only its `Observer` sees. The first design had one record for both.
Reading the client showed that a waiter which misses its turn rejoins the line unseen, which would
have looked like a jumped queue.

**A wrong guess: 35,000 operations a second for each worker,** from about 12 us an operation. The
first run at the peak saturated eight workers at 31,000 each and ended 7 s late. The profile was
flat: 47% in the kernel, and the rest spread over first touches of a client's state, since each
arrival picks a client at random. With the heap in huge pages the kernel's share was 64%, but that
run also had twice the retries, so the gain is not isolated. There is now a worker for each 22,000,
and `--workers`. On shared sockets an operation cost 18 us, retries included.

**A late worker must read before it retries.** It read at most 256 sockets and then fired every due
timer, so it could retry calls whose answers lay unread. That was found by reasoning and fixed, but
it was not the cause of the collapse below.

**Open: a collapse under retries.** On the saturated machine, most runs from 100,000 operations a
second upwards tipped into 3.5 to 12 datagrams an operation and latencies of seconds, and often did
not drain within 10 s of the load's end. None had a violation; one lost 25 live leases. Runs at
100,000 that did not tip had 1.2 to 1.5 datagrams an operation; in one the sequencer's core thread
was 100% busy. Slower client back-off (64 and 400 ms for 16 and 90 ms) did not cure it: 7.0 and 10.2
datagrams an operation against 6.9 and 12.2, in alternation at 170,000 a second. The workers were
saturated too, so which side tips first is not known. That needs a quiet machine.

**Setup** takes 5.4 s for 30,400 clients and a million leases, 16 to a request. 300,000 clients took
35 s, which was not profiled; the sequencer's limit of 10,000 handshakes a second would explain it.
