package tidelock;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/**
 * Renews one lease, usually with others of its {@link RenewalGroup}. A renewal has no idempotency
 * key, so each counts from its own send. None waits for the one before, whose gateway or connection
 * may have hung.
 */
final class Renewals {
  private static final int TICKS_PER_TTL = 32;

  private record Renewal(long safeForMs) {}

  final Map<String, String> handle;
  private final Gateway gateway;
  private final Lease lease;
  private final Duration ttl;
  private final Runnable sendIfDue = this::sendIfDue;
  private Future<?> ticks;
  private volatile boolean stopped;
  // Only the transport's loop uses these four.
  private RenewalGroup group;
  private boolean goesAlone; // A keep-alive has not kept it, and no renewal has succeeded since.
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
      gateway.urgent.loop.execute(() -> {
        if (group != null) {
          group.remove(this);
        }
      });
      ticks = null;
    }
  }

  void renewNow(Call call) throws TidelockException, InterruptedException {
    call.retry(() -> {
      Deadline sent = Deadline.now();
      try {
        onRenewed(sent,
            gateway
                .sendUrgent(
                    gateway.post("renew", handle), ttl.dividedBy(8), call::noteCopy, Renewal.class)
                .safeForMs());
        return null;
      } catch (TidelockException failure) {
        lease.onRenewalFailed(failure);
        throw failure;
      }
    });
  }

  /** One that would soon be due goes along too, so a group's leases fall due together. */
  boolean ridesAlong() {
    boolean isOpen = latest != null && !latest.answer.isDone();
    return !stopped && !goesAlone
        && (isDue() || !isOpen && lease.safeFor().toNanos() < ttl.toNanos() / 6 * 5);
  }

  /** Returns how long this lease has a use for the answer. */
  Duration noteSent(Transport.Exchange<String> exchange) {
    if (latest != null && !latest.answer.isDone() && latestIsOld()) {
      latest.reportSilence();
    }
    latest = exchange;
    // One open renewal waits for as long as a slow answer is of use. The rest free their sockets.
    if (patient == null || patient.answer.isDone()) {
      patient = exchange;
    }
    return patient == exchange ? ttl : ttl.dividedBy(4);
  }

  void onKept(Deadline sent) {
    onRenewed(sent, ttl.toMillis() * 99 / 100 - 1);
  }

  void onGroupRefused(TidelockException failure) {
    lease.noteIfDenied(failure);
  }

  /** Only a renewal of its own tells why. */
  void onNotKept() {
    if (!goesAlone) {
      goesAlone = true;
      gateway.urgent.inTurn(this::sendAlone);
    }
  }

  private void tick() {
    try {
      if (group == null && !stopped) {
        group = RenewalGroup.seat(gateway, this);
      }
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
    if (goesAlone) {
      sendAlone();
    } else {
      group.send();
    }
  }

  private void sendAlone() {
    if (stopped) {
      return;
    }
    Transport.Exchange<String> exchange =
        gateway.urgent.beginRenewal(gateway.post("renew", handle).build());
    exchange.closeAfter(noteSent(exchange));
    exchange.answer.thenAcceptAsync(answer -> {
      try {
        onRenewed(
            exchange.began, gateway.decode(exchange.request, answer, Renewal.class).safeForMs());
        goesAlone = false;
      } catch (TidelockException failure) {
        lease.onRenewalFailed(failure);
      }
    }, gateway.urgent.loop);
  }

  private void onRenewed(Deadline sent, long safeForMs) {
    lease.onRenewed(sent, safeForMs);
    gateway.latestRenewal.accumulateAndGet(sent.nanos(), (a, b) -> a - b > 0 ? a : b);
  }
}
