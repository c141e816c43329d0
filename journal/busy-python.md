# A busy Python process lost its leases

**How it showed.** A process held 1,000 leases of 3 s, and eight of its threads computed in Python. On a healthy cluster, most beliefs lapsed and hundreds of
leases expired, which breaks P7a. No belief was wrong: `safe` turned false in time.

**Cause.** The library's thread needed 48% of a core, and got 6%. It gives up the interpreter's lock at each system call, and must then wait its turn again.

**Tried first.** Cheaper encoders and fewer wake-ups lost 943 and 1,000 leases. With the switch interval cut to 0.2 ms as well, they lost 680 and 1,000.

**Fix.** One timer serves all of a client's leases, in place of a task each. Beyond 100 renewals a second, a child process, the
[worker](../clients/python/tidelock/_worker.py), speaks the protocol for them. The program writes the due handles to a socket in one call, and reads the granted TTLs in another.
Its thread now needs 2% of a core.

- The worker renews only what it is asked to, once. So the leases of a program that is stopped or dead expire as before.
- Belief counts from the program's request, on the program's clock. No clock or memory is shared.
- The worker can report only a renewal, or silence. After any other answer the program renews that lease itself, and so learns that it is revoked or gone.
- Until the service has answered the worker, and if it dies or cannot start, the program sends its own renewals.

**Tests.** `tests/faults/busy_python.py`, and `clients/python/tests/test_worker.py`. In one run of the audit's `--steady`, with 37 faults, no lease was lost, and none lapsed outside an outage.

**Cost.** Such a client has a second Python process, with its own connection and identity, which counts against `--max-clients`. A program that waits for *all* its
children waits for that one too. If the worker alone is stopped, the leases lapse.

## Still open

The program must still get the lock a few times for each round of renewals. On a busy machine, the least margin of 2 s fell to 1.5 s beside 8 threads that
compute, and beside 32 of them 130 beliefs lapsed. A call into C that keeps the lock for a TTL loses even a single lease: `busy_python.py native` is expected to fail.
A program with no worker, such as a frozen one, still needs several times the share of the lock that eight threads leave it for 1,000 leases.

Only a worker that renews unasked would survive that call. Every client would need one, with its beliefs in shared memory, and it would have to tell a stopped parent from
a busy one. That was not tried. Native code would end the rule that the library needs no C++.
