# The load generator

**The problem.** It must offer the load of 30,400 clients, each with a socket and the shipped client
code, without becoming the limit or adding to p99.

Until [what an operation costs](#what-an-operation-costs), **the figures are from a machine whose 32 cores were
saturated by other work** (load average 20 to 50). They show what the generator's time goes on, not what it or the
service can do. Its targets of 1.5 million operations a second, and 2 million on shared sockets, have not been shown.

**Shape** (reasoned, not compared). Processes, because of the limit on descriptors; one event loop in
each; a timing wheel of 8 us with one live alarm for each socket. Workers spin only on a large machine,
so that the bench also runs on two cores. Records go through a ring to the parent, and are
[checked afterwards](bench-checker.md), so that checking cannot slow the run.

**Two kinds of record.** Latency needs the moment that an operation was due, which only the load
knows. The checker needs every request, including the confirmations, renewals and releases that the
library makes by itself, which only its `Observer` sees. The first design had one record for both.
Reading the client showed that a waiter which misses its turn rejoins the line unseen, which would
have looked like a jumped queue.

**A wrong guess: 35,000 operations a second for each worker,** from about 12 us an operation. The
first run at the peak saturated eight workers at 31,000 each and ended 7 s late. The profile was
flat: 47% in the kernel, and the rest spread over first touches of a client's state, since each
arrival picks a client at random. With the heap in huge pages the kernel's share was 64%, but that
run also had twice the retries, so the gain is not isolated. There is now a worker for each 25,000,
and `--workers`. On shared sockets an operation cost 18 us, retries included.

**A late worker must read before it retries.** It read at most 256 sockets and then fired every due
timer, so it could retry calls whose answers lay unread. That was found by reasoning and fixed, but
it was not the cause of the collapse below.

**A collapse under retries.** On the saturated machine, most runs from 100,000 operations a
second upwards tipped into 3.5 to 12 datagrams an operation and latencies of seconds, and often did
not drain within 10 s of the load's end. None had a violation; one lost 25 live leases. Runs at
100,000 that did not tip had 1.2 to 1.5 datagrams an operation; in one the sequencer's core thread
was 100% busy. Slower client back-off (64 and 400 ms for 16 and 90 ms) did not cure it: 7.0 and 10.2
datagrams an operation against 6.9 and 12.2, in alternation at 170,000 a second. The workers were
saturated too, so these runs could not tell which side tips first. A quiet machine did: see
[latency.md](latency.md) and [overload.md](overload.md).

**Setup** takes 5.4 s for 30,400 clients and a million leases, 16 to a request. 300,000 clients took
35 s on the busy machine and 12.6 s on a quiet one. All their handshakes are done before the load begins.

## What an operation costs

`generator_cpu_us_per_op` includes spinning, so the cost shows only when the workers are saturated. These
are two workers with 3,040 clients each, offered 200,000 operations a second of `peak.toml`, on 32 quiet cores.

| | us an operation, two runs | on shared sockets, one run |
|---|---|---|
| before | 13.6, 13.4 | 6.4 |
| a client's memory fetched three arrivals ahead, timers that do not allocate, no median for most answers | 13.1, 12.5 | 5.0 |
| **the same, and one read for a lone client's socket** | **12.4, 11.8** | |
| the second row, with io_uring: multishot receives, batched sends, registered sockets (`4cf05ae`, `ALT_URING=1`) | 11.1, 12.1 | |
| the second row, with 65,535 freed blocks of each size kept by glibc, not 7 | 11.5, 12.5 | 5.3 |

**Wrong guess: that the cost was in the clients' cache misses.** It looked so on a busy machine. On a quiet
one 65% is the kernel, with no function above 6%, and most of that is the send, which on loopback also delivers
to the door. Another 9% is OpenSSL. So we gained a tenth, not the half that we hoped for.

io_uring was within the noise of one read, would need the other loop kept for machines that forbid it, and
had the worse tail in one pair of runs of `peak-loss` (p99 8.0 against 2.9 ms). The allocator's setting needs
a second `exec`. OpenSSL's deprecated cipher interface saved 140 of 440 ns a datagram, alone. None was kept.
Connected sockets were only reasoned about: one would not hear a new sequencer.

Five workers can now offer the peak, 0.3 ms late at p99. With 1% loss, six, eight and ten were 192, 77 and 62 us
late, and p99 was 2.9, 2.8 and 2.6 ms, so ten it stays. Workers take at most half the cores.

**One machine has no room for twice the peak and its generator.** With every core busy an operation costs more: 11
workers were saturated at 22 us, and 0.3 s late. Fourteen were 53 ms late, and sixteen 0.4 s. Sixteen that slept rather than
spun were 20 ms late, but the service fell further behind (p99 3.3 s). With 300,000 clients, sixteen were 1.5 s late,
at 3.6 datagrams an operation. Each is one run, from before clients [kept their backlog](overload.md). Two million a
second on shared sockets would take ten cores at 5 us, and was not tried.
