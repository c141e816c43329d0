# Java used only the first address of a name

**Found by:** a review of failures that users of other systems have met (etcd-io/jetcd#1012).

**How it showed.** One name had two gateways' addresses. The one in use was stopped, and a rival had the lease after 9.9 s.

**Cause.** The JDK sends every request to the first address of its host.

**Fix.** `Addresses` sends each request to the address whose last failure is the oldest. A failure is a broken connection, a silence or a status of 500 or more, unless a later request has been answered there.
Without that exception each attempt of a long wait, which ends in silence, would move the renewals too. The first address is asked by name. The others are used only after [a request with no key has met a gateway there](java-needed-every-lookup.md).

**Also fixed,** where Java and HTTP differed from the native libraries:

- An interrupted thread could still send an acquire, whose grant nobody held. It could fail to send a release or a hand-off, after the lease had ended locally.
- `ChronoUnit.FOREVER` as a wait or a time to retry threw `ArithmeticException`, and the gateway refused a `wait_ms` over a year. With a very long time to retry, an attempt at a hung gateway never ended.
- `GET waiters` left out `waiters` when there were none.

**What remained,** until [cancellations](../gateway-keep-alives.md#giving-up). If an acquire with a wait is interrupted between its grant and the answer, the name stays taken for one TTL. One with no wait stays open, and releases what it gets; a wait must close its connection to leave the queue. The gateway keeps what a keyed request won for its retry, and has no call that cancels a key.

**Tests.** `EdgesTest`, and `test_a_wait_may_be_endless_and_a_line_may_be_empty`.
