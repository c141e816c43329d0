# An attack on keep-alives, the C interface and the new Python and Go clients

The reviewer wrote none of this code. The review read the lease machine's keeper, both clients' groups, `src/capi` and the Python binding, and then tested each suspicion.
It found no way to two believers, to a belief beyond the service's deadline, or to a crash. It found three ways for a running holder to lose its leases, and one for a lease to last for ever.

## Fixed

Each C++ and Python test here failed before its fix. Go had the same two rules as C++, and its tests came with the fix.

**A denied keep-alive became 256 plain renewals.** After a rotation with no grace, a client has a dead key for up to a second. Each group that fell due sent all its leases
alone, and a lease joined again only after its own renewal had succeeded. With 30,000 leases of 5 s and a round trip of 30 ms, that backlog caused 21,600 changes of standing.
A denial says nothing about any one lease, so the group now sends the keep-alive again after a twentieth of the TTL. Places still go alone, since a denial ends a wait.
`Groups.AKeyThatIsOutOfForce…`, `TestADeniedKeepAlive…`.

**Giving up could starve a group.** A client cancels a keep-alive that names a departed lease once it has been out for `retry_for`. If answers take longer than that, and
leases keep leaving, no keep-alive ever finished, and the other leases lapsed. A plain renewal would have been resolved. Now that time doubles at each cancellation, until an answer comes.
The first fix doubled the time that the last one had been out. After a long outage, that renewed a lease that had been dropped minutes before (`Groups.ALongOutageDoesNot…`).
Sending the others alone was the alternative, but then every long outage would turn a large holder's groups into plain renewals.
`Churning.CostsNoLeaseThoughAnswersTakeLonger…`, `TestAKeepAliveIsWaitedForTwiceAsLong…`.

**Released leases kept their groups until their deadlines.** Two workers that had each held a principal's quota of leases of an hour, and released them, used up its further groups for that hour.
The next large holder got "full", sent plain renewals, and could not keep 20,480 leases of 3 s safe. The patrol now also forgets a further group in which no seat's token exists.
It pays one step for 64 seats, which is little enough for `GroupTable::most_rows` to hold. `LittleRoomForGroups.*`.

**An `AsyncClient` outlived its event loop.** In 2b3d9dc renewals ended with the loop. With a native thread, a lease that something still referred to was renewed for ever, though
nobody could release it. A pending wait even won a lease that nobody heard of. The client now closes when the loop drops its reader.
`test_a_client_whose_loop_has_closed…`.

## What held

- `Churning.*` mixes four TTLs, bursts, releases, transfers, detaches, drops, manual renewals, new identities and a finalize. It also delays copies by up to 3 s, with 20% loss and one-way cuts.
  Forty seeds of each of its two random tests passed before the fixes, and the suite keeps eight.
- Python, on a real cluster: 5,000 random calls from eight threads beside forks, closes and an eager collector left no lease and no failed child. Eighty exits beside nine busy daemon threads were clean.
  Six hundred cancelled acquires left no lease. A stopped holder of 300 leases stopped believing 32 ms before the next grant.
- Rollback, servers of 2b3d9dc, `accept-loss` and `restore` were only read, beside the tests that they already have.

## Still open

These come from reading, and have no test.

- One live lease keeps a further group. Clients that once held many leases, and keep one in each group, can still use up a principal's groups. Raise its `--max-leases`.
- If a principal loses its right to hold for a moment, each lease goes alone, with the same backlog as above.
- A loop that is stopped and never closed keeps its client's leases, as a deadlocked program does. It [no longer keeps new ones](a-stopped-loop-won-leases.md).
- A C signal handler that calls `exit` can hang, if it interrupted a call such as `tidelock_lease_safe`. The exit handler waits for a thread that needs the interrupted call's lock.
  POSIX does not allow `exit` there.

## The tests that changed

| change | verdict |
|---|---|
| Eight known issues of plain renewals and polls became ordinary tests | Weaker: on servers without keep-alives they were skipped unrun, though the issues remain there. They are now expected to fail there. |
| Python's `a_renewal_that_took_long_to_fail…` was deleted | C++ had no such test. Added `Upkeep.ARenewalThatTookLongToFail…`. |
| Python's test of public keys of small order was deleted | C++ had no such test of a key file. Added `KeyFile.OneWhosePublicKeyAgreesOnNoSecret…`. |
| Python's `a_timeout_names_the_reason…` was deleted | `Access.*` checks "over its rate". Only Go still checks "overloaded". |
| The rest of Python's window, holder, names, clock, protocol and scenario tests | The code is gone. Going by their names, C++ has tests of the same rules. |
| Python's tests of its child process, and the trial `python_worker` | The child is gone. |
| Two Python tests pass `auto_renew=False` | As strict: each needs a lease that is not renewed, and a blocked loop no longer makes one. |
| `RenewalGrid.*` became `RenewalTimes.*` | As strict for plain renewals. A burst may now have 256 leases, but it is one request. |
| `Waiting.*`, `LargeHolder.*`, `Connection.AShortLease…`, the planted bugs, and Go's tests | As strict. Only their set-up changed. |
| The trial `three_disks_forget` | Stricter: it may no longer break any promise, and the group must wait for the operator. |
