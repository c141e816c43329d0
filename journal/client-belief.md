# What a client believes, and who runs that logic

Belief is the client's half of P6, so it lives in `src/client`, which has no I/O, clock or thread.
The library, the load generator and the simulator all host the same code. Except where a test is
named, the choices below were reasoned about and not compared by experiment.

**A lapsed lease may come back.** The simplest rule makes a lease dead for good once its belief runs
out. But lease time pauses in an outage precisely so that the fleet keeps its leases, and that rule
would throw them all away. A renewal never revives an expired lease, so one that succeeds proves
that nobody else held the name; belief then runs from that renewal's first send. Release, transfer
and "gone" stay final.

**A late grant is released, and a waiter tries again.** At first a late grant ended the call. The
test of a wait across a 15 s outage showed the flaw: the poll that was stuck in the outage won the
lease, but had been first sent more than a TTL earlier, so a waiter with time to spare got an error.
Now it releases that grant and joins the line again. Renewing the grant instead would also be safe
and would keep its place; that has not been tried.

**Unknown is not the end.** A write that is reported as unknown keeps its number and goes on
resolving, and whatever it turns out to have won is released. Otherwise an acquire that an outage
caught could block its name for a whole TTL with no holder.

**Cost.** A renewal takes 0.95 us in the core with one client, and about 3 us when spread at random
over 30,400 or 300,000 of them. A client with its connection and one lease takes 770 bytes. Both
figures leave out sealing and sockets, and were taken on a busy machine.

**The library** hands each call to one I/O thread, rather than having the caller send under a lock.
That costs a wake-up, but a `Lease` can then be destroyed anywhere, even in a callback, and calls
made together share datagrams. Callbacks get a second thread, so that a slow one stops no renewal.

## Releases and identities

**A release is never barred.** Other writes are resolved after `retry_for`, and that left a released
lease in place for its whole TTL after a 6 s outage. A second release behind a barred one would have
made "not executed" a lie (P4). So a release keeps its number, is reported as unknown, and is sent until
it has an answer. If its identity is evicted meanwhile, it is sent under the next.

**An identity is checked, not replaced.** The library used to register anew after half the idle limit.
Now it sends a keepalive: a `Resolve` of an unused number, which needs no new request type and costs the
same round trip as registering. It also sends one unprompted until the latest deadline of any lease that
it was granted or renewed. Counting live `Lease` objects would have missed detached leases. The price is
a write every 150 s or so after a long lease is released early.
