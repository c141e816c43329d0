# Hundreds of goroutines that compute starve a Go holder

**Found by:** an independent tester of the clients.

Go has no priorities. A goroutine that lands in a run queue waits 10 to 20 ms for each one ahead of it that computes.

## A derived context outlived `SafeUntil`

**How it showed.** With 300 to 1,000 goroutines on two cores, a context from `context.WithTimeout(lease.Context(), …)` stayed alive for up to 15 s in the next holder's lease (D15).

**Cause.** The lease's own context reads the clock when it is asked, but a derived one never asks its parent. So it depended on one goroutine, which woke every 100 ms, and had only to be queued once.

**Fix, in part.** Go runs a timer's goroutine next, unless a later timer displaces it. So each lease has eight independent timers between its doubt and its `SafeUntil`, and any of them cancels the context.
They do so before they take the lease's mutex: a first version waited for it, and in each of its late rounds somebody in the run queue held it.

| late rounds, with 1,000 goroutines on two cores | before | after |
|---|---|---|
| one lease that is never renewed | 8 of 25 | 3 of 50 |
| the tester's program, with a rival (after: cut off as well) | 1 of 8 | 0 of 20 |

**Test.** `TestADerivedContextEndsThough…` and `TestAnAlarmEndsNeither…`, in `clients/go/busy_test.go`.

**Cost.** Eight timers for each lease, which each renewal sets again. Since [go-on-one-loop](../go-on-one-loop.md), a client's leases share them.

**Still open.** Of the timers that fall due together only the last runs at once, so with many leases most are still late. And any goroutine can be preempted. `TestManyDerivedContextsEndInTime…`
Only the goroutines that compute are sure to run, so they must ask the lease's own context, or `Safe`.

## Renewals starve: still open

**How it showed.** Beside 200 such goroutines on two cores, a lease of 3 s lapsed on a healthy cluster (P7a), in 3 runs of 3. No belief was wrong.

**Cause.** A renewal passes through the goroutines that renew, send and receive, and can wait for the whole queue at each.

**What was tried.** A read deadline of 5 ms, so that a timer wakes the receiver, and timers that did the sender's work every 25 ms. The lease still expired in 3 runs of 3.
Presumably the network poller puts the receiver in the global queue as soon as an answer comes, and no timer takes it out.

A second attempt had each timer's callback read the socket itself, without blocking, so that no renewal needs the receiver. With 300 goroutines on one core of a busy machine:

| who reads and renews | watched for | leases that lapsed |
|---|---|---|
| the loop's one timer | 5 s | 8 of 9, after 3 to 4 s |
| also independent timers, 70 ms apart | 5 s | 6 of 9, after about 5 s |
| the same, 15 ms apart, and only if the loop's mutex is free | 12 s | 5 of 6, most after 6 to 7 s |

That delays the lapse and does not prevent it, so it was dropped. Presumably one preemption while the mutex is held stops every other timer for a whole turn of the queue.
A process of its own for renewals, as [in Python](busy-python.md), was not tried.

**Fix, in part.** Only the goroutines that compute can shorten the queue. While a renewal is late, `Safe`, `Standing` and the lease's context call `runtime.Gosched` every 100 µs.
A turn of 300 goroutines then takes about 30 ms, and not 3 to 6 s. A caller that comes over 2 ms after the last one does not yield, since it may be a watchdog that a timer has woken.

That goes by the lease that is asked about. An independent test of the clients gave each of 300 goroutines its own lease, and 188 lapsed: the first question of each turn never yields.
A short lease also lapsed beside a crowd that asked about a long one.

**A fix that was undone.** In b8a283fd, one heap had the time at which each automatic renewal of the process became late, and one word the time of the last question. The same script then lost no lease.
But another independent test had one goroutine ask each lease's context in turn, and stop its job, beside three or four computing goroutines for each core. That supervisor now yielded every 100 µs, and waited a whole run queue each time.
After a cut, it stopped 824 of 1,000 jobs up to 2.1 s after `SafeUntil`, and with 10,000 leases up to 17.6 s after. Without the change, none was late. A lapsed lease is the lesser bug.
A supervisor and a crowd ask the same questions at the same pace, and Go does not say which goroutine asks.

**What remains.** Goroutines that never ask, that ask more than 2 ms apart, or that ask about different leases, still starve renewals. Only a thread outside Go's scheduler can help them, which takes cgo or a second process.

**Tests.** `TestALeaseStaysSafeBesideACrowdThatAsksAboutIt`. `TestALeaseStaysSafeBesideACrowdThatNeverAsks` and `…AsksAboutAnother` are expected to fail.
