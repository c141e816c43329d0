# A fleet's restart, with a socket for each client

**The problem.** The bench's large fleets share a few sockets, so they showed no handshakes. A welcome takes an X25519, about 35 µs, and ran on the frontend's own thread.
To leave half of that thread to the holders, a frontend welcomed 10,000 clients a second. A million clients at six proxies [took 18.7 s](overload-ends-by-itself.md#hellos).

**The design.** The `Gate` still checks, rations and books each hello. It then hands a `Welcome` to the frontend's `Greeter`, a thread that only seals welcomes.
The greeter times its own work, waits for a core included, and the gate admits 85% of what it can do. The first 200 welcomes a second are sealed in place, so a command's start has no detour and a quiet frontend has no further thread.

| option | |
|---|---|
| **One thread for each frontend** | Kept. A new client also costs the frontend's loop two hellos, a registration and a claim, so we expect that more threads would only fill that loop. |
| A pool for each process | Only reasoned about. The frontends would have to divide its rate. |
| A thread at the lowest priority | Only reasoned about. On a busy machine no client could connect. |
| No X25519, by a key from the principal's secret alone | Other holders of that secret could then read a welcome, and take over the connection. |
| Resuming an earlier session | A process that restarts has kept nothing. |

**A wrong guess.** A host that sends many hellos finds the gate's bucket as it was 100 ms ago, which keeps the newest turns for others. At first that time stayed fixed while the rate rose.
Above 20,000 a second the whole burst is then shorter than 100 ms, so each hello of a modest host shut the others out. At 50,000 a second, a unit test got 1,992 of 5,000 welcomes. The gate now keeps 1,000 turns.

## The workload

`fleet-restart` kills 150,000 runners that have a socket each, and has them all claim a name at one instant. Each shakes hands, registers and acquires, at six proxies with 1% loss, beside holders of 3 s.
The generator opens the sockets and makes the keys while the runners are down, since real runners do that on their own machines.

**The target, 100,000 clients a second, was missed, and no run yet shows that the thread shortens a restart.**

One run of 300,000 runners finished on a quiet machine of 32 cores, with the frontends' credit of 645e674a. The last runner had its answer after 7.05 s, which is 43,000 a second. Every call completed, and no belief lapsed.
The generator began its calls up to 4.5 s late, so it was the limit for most of that time. The run had 18 datagrams and 255 µs of the servers' CPU for each operation, of which nine in ten were runners' starts.
That is about 20 datagrams and 0.28 ms for a client with its own socket. Four datagrams would do, and we take the rest for a late generator's retries.

- **Three more such runs, one of them with a million runners, gave no report.** Sockets on many addresses had taken every ephemeral port, so the bench could not bind one for itself. That included the only run with welcomes sealed in place. The workload now has 150,000.
- **An earlier set was lost** to a host that took 17 to 55% of the machine's time.
- **A busy machine could not tell the two apart.** With 60,000 runners, one proxy and a load average of 130, the calls that timed out were 2,041 and 13,689 with welcomes in place, and 7,271 and none with the thread.

Next, give the generator's sockets ports outside the ephemeral range, and make its starts cheaper.
