# A stopped event loop won leases, and kept them for ever

**How it showed.** A Python loop was stopped, and never closed, while a task waited in line. The library's thread won the lease and renewed it, though no code would ever hear of it.

**Cause.** Renewals began at the grant, and only a program that had collected the grant could end them.

**Fix.** If a call reports to a queue, and nothing has been taken from it a TTL after the grant, the next renewal is the last. The rule is in the C interface, so it covers asyncio, gevent, eventlet and a C program's own loop.

| option | verdict |
|---|---|
| End all the leases of a stopped loop. | It looks like a busy loop, whose work relies on them. |
| A timer for each grant, with `Engine::run_at`. | It cannot be cancelled, so each acquisition would keep memory for a whole TTL. |
| Check at each renewal. | Chosen. It needs no timer, and the name is free within about 2.4 TTLs of the grant. |
| Apply it to every C call. | A program may begin a call and wait for it much later, which is no mistake. |

**Cost.** A loop that stalls for over a TTL just as it wins gets a lease that is in doubt. Each call and each grant allocate a little more, which was not measured.

**Test.** `test_a_stopped_loop_wins_no_lease`. It had a TTL of ten minutes and wanted the name at once, which no rule could give a loop that may only be busy. It now has 4 s, and also checks that a collected lease stays.
