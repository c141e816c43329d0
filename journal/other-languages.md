# Clients in Go and Python

Each implements the protocol itself, since a binding to the C++ library would bring cgo, or a
compiler for `pip install`. The price is three copies of the rules, so most of the thought went into
the tests that hold them together. Except where there are figures, the choices were reasoned about.

**The contest was too kind at first.** The three clients competed through loss, kills and pauses, and
no beliefs overlapped. To see what that was worth, we made the Go and the Python client count a TTL
from the answer instead of from the first send, and ran each three times:

| the script | caught in Go | in Python | overlaps |
|---|---|---|---|
| loss, kills and pauses | 0 | 2 | 3 to 16 ms |
| and answers withheld for 130 ms in every 200 | 0 | 3 | 1 to 2 ms |
| and a renewal before a lease is left to expire | 3 | 3 | 46 to 115 ms |

We had expected the second row to be enough. The likely reason that it was not: a waiter confirms when
it hears a notice, which is just when answers are getting through. A renewal is sent at any moment.
The real clients pass all three scripts.

**Copies drift at once.** While these clients were being written, the service began to refuse a client
that asks twice for one name. No byte changed, so the vectors passed; the stories on a real cluster
failed. Both clients now outwait their own claim, as the C++ one does.

**A context must look at the clock.** Go's timers do not count a suspension, and after a pause the
goroutine that would cancel a context races with the one that uses it. So `Err` and `Done` read
`CLOCK_BOOTTIME` themselves, and whoever is already blocked is woken within 100 ms. A context derived
from it has only that second guarantee. No test suspends a machine; one moves the deadline instead.

**Python has one implementation**, for asyncio, and the blocking client runs it on a thread. Renewals
need a thread anyway.

**client-go's elector cannot tell a new lease from a renewal**, so it could lead on across a gap in
which another had led. After any doubt the adapter fails for longer than the `RenewDeadline`, which
makes the elector step down first.

**Cost.** 2,000 renewals in a row, once, on a busy machine (load 55 on 32 cores): Go took 0.9 ms at the
median and 5.4 ms at p99; blocking Python took 1.6 and 5.2 ms, and 0.8 ms of CPU for each. Neither
retries sooner than 1 ms, where C++ goes down to 0.2 ms.
