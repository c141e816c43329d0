package tidelock;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/**
 * Renews one lease. A renewal has no idempotency key, so each counts from its own send. None waits
 * for the one before, whose gateway or connection may have hung.
 */
final class Renewals {
  private static final int TICKS_PER_TTL = 32;

  private record Renewal(long safeForMs) {}

  private final Gateway gateway;
  private final Lease lease;
  private final Map<String, String> handle;
  private final Duration ttl;
  private final Runnable sendIfDue = this::sendIfDue;
  private Future<?> ticks;
  private volatile boolean stopped;
  // Only the transport's loop uses these two.
  private Transport.Exchange<String> latest;
  private Transport.Exchange<String> patient;

  Renewals(Gateway gateway, Lease lease, Map<String, String> handle, Duration ttl) {
    this.gateway = gateway;
    this.lease = lease;
    this.handle = handle;
    this.ttl = ttl;
  }

  synchronized void start() {
    if (!stopped) {
      long gap = ttl.toNanos() / TICKS_PER_TTL;
      ticks =
          gateway.urgent.loop.scheduleWithFixedDelay(this::tick, gap, gap, TimeUnit.NANOSECONDS);
    }
  }

  synchronized void stop() {
    stopped = true;
    if (ticks != null) {
      ticks.cancel(false);
    }
  }

  void renewNow(Call call) throws TidelockException, InterruptedException {
    call.retry(() -> {
      Deadline sent = Deadline.now();
      try {
        onRenewed(sent,
            gateway.sendUrgent(
                gateway.post("renew", handle), ttl.dividedBy(8), call::noteCopy, Renewal.class));
        return null;
      } catch (TidelockException failure) {
        lease.onRenewalFailed(failure);
        throw failure;
      }
    });
  }

  private void tick() {
    try {
      if (isDue()) {
        gateway.urgent.inTurn(sendIfDue);
      }
    } catch (RuntimeException | OutOfMemoryError passing) {
      // The next tick tries again. There would be none if this one threw.
    }
  }

  /**
   * If a later renewal of the same client has succeeded, the service works and this lease's renewal
   * went a bad way, so the next goes at once. Otherwise haste would only add to an overload.
   */
  private boolean isDue() {
    if (lease.safeFor().toNanos() > ttl.toNanos() / 3 * 2) {
      return false;
    }
    return latest == null || gateway.latestRenewal.get() - latest.began.nanos() > 0
        || latestIsOld();
  }

  private boolean latestIsOld() {
    return System.nanoTime() - latest.began.nanos() >= ttl.toNanos() / 8;
  }

  private void sendIfDue() {
    if (stopped || !isDue()) {
      return;
    }
    if (latest != null && !latest.answer.isDone() && latestIsOld()) {
      latest.reportSilence();
    }
    Transport.Exchange<String> exchange =
        gateway.urgent.beginRenewal(gateway.post("renew", handle).build());
    latest = exchange;
    // One open renewal waits for as long as a slow answer is of use. The rest free their sockets.
    if (patient == null || patient.answer.isDone()) {
      patient = exchange;
    }
    exchange.closeAfter(patient == exchange ? ttl : ttl.dividedBy(4));
    exchange.answer.thenAccept(answer -> {
      try {
        onRenewed(exchange.began, gateway.decode(exchange.request, answer, Renewal.class));
      } catch (TidelockException failure) {
        lease.onRenewalFailed(failure);
      }
    });
  }

  private void onRenewed(Deadline sent, Renewal renewal) {
    lease.onRenewed(sent, renewal.safeForMs());
    gateway.latestRenewal.accumulateAndGet(sent.nanos(), (a, b) -> a - b > 0 ? a : b);
  }
}
