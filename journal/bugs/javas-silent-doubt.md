# Java lost its leases, and `inDoubt()` never said so

**Who found it.** An independent test of situations that users of other lock services have met.

**How it showed.** A holder of 1,000 leases could have 1,024 threads. The replicas paused for 4 s. A rival then got every name, and no `inDoubt()` had completed 30 s later.

**Cause.** Each open renewal took a thread, and so did each doubt. When no thread could be made, the lease's tick threw before it had scheduled the next tick. A full heap did the same.

**Fix.** Three jobs that shared threads now have their own.

- `Doubt` times every doubt of the process on one standing thread, which allocates nothing. The first `Client` rehearses a doubt, since the JVM allocates when it links a call.
- `Callbacks` runs the program's callbacks on three standing threads, and starts another when all are busy. Completing a `CompletableFuture` runs its callbacks, so `isDone`, `get` and `join` consult a second future that has none.
- `Transport` serves all of a client's requests and renewals on one thread. It takes an answer from the body's subscriber, since the future of `sendAsync` completes in the common pool.

The same holder now keeps all 1,000 leases, with at most 16 threads in its JVM.

**What failed.** At first each due renewal began at once. With 2,000 leases over TLS and an outage of 15 s, the handshakes shared the one thread and all timed out half done. No lease was safe 25 s after the outage;
the old code had them all back in 5 s, with 6,304 threads. The loop now begins one renewal in each pass over its other work. All 2,000 were then back in 5 s with 24 threads, and 10,000 without TLS in 10 s. Each figure is from one run on three busy cores.

**Cost.** A client's TLS work uses one core, and the client replaces an executor in the `HttpClient.Builder` that it is given. The process keeps five threads for good.

**What remains.** A callback that blocks holds its thread. If every thread is so held and no other can be made, later callbacks wait, though `isDone`, `get` and `join` do not.
On one or two cores the JDK starts a brief thread for each answer, but no answer waits for it. An `OutOfMemoryError` can end the JDK's selector thread. That `Client` then renews nothing, and its leases fall in doubt on time.

**Tests.** `DoubtTest`, and `SilenceTest.renewalsBeginNoFasterThanTheirConnectionsAreServed`.
