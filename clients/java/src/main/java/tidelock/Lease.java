package tidelock;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * A lease. Do its work only while {@link #safe}, and pass its {@link #token} to what it protects.
 */
public final class Lease implements AutoCloseable {
  private static final ScheduledExecutorService TIMER =
      Executors.newSingleThreadScheduledExecutor(Lease::daemon);
  // Not the common pool, which the program's own work can fill.
  private static final Executor WORKERS = Executors.newCachedThreadPool(Lease::daemon);

  /** An adoption that must wait has only the last two. */
  record Grant(
      long token, String handle, long ttlMs, long safeForMs, String ticket, long retryAfterMs) {}

  private record Renewal(long safeForMs) {}

  private record Transferred(String ticket) {}

  private final Gateway gateway;
  private final long token;
  private final Map<String, String> handle;
  private final Duration ttl;
  private final Semaphore roomForRenewals = new Semaphore(3);
  private final CompletableFuture<Void> doubt = new CompletableFuture<>();
  private volatile boolean autoRenew;
  private volatile boolean ended;
  private volatile Deadline safeUntil;

  Lease(Gateway gateway, Grant grant, Deadline firstSent, boolean autoRenew) {
    this.gateway = gateway;
    this.token = grant.token();
    this.handle = Map.of("handle", grant.handle());
    this.ttl = Duration.ofMillis(grant.ttlMs());
    this.autoRenew = autoRenew;
    this.safeUntil = safeUntil(firstSent, grant.safeForMs());
  }

  /** The fencing token, which is higher than that of every earlier grant. */
  public long token() {
    return token;
  }

  /** A secret. Save it only for a successor's {@link Client#adopt}. */
  public String handle() {
    return handle.get("handle");
  }

  /** Whether nobody else can have been given this lease. It reads the clock, and never blocks. */
  public boolean safe() {
    return !safeFor().isZero();
  }

  /** How much longer it is safe without another renewal. */
  public Duration safeFor() {
    Duration left = safeUntil.left();
    return ended || left.isNegative() ? Duration.ZERO : left;
  }

  /**
   * Completes once only a quarter of the TTL is left, or the lease is revoked, lost or given up.
   */
  public CompletableFuture<Void> inDoubt() {
    return doubt.copy();
  }

  /** Renews it now. */
  public void renew() throws TidelockException, InterruptedException {
    gateway.retry(Duration.ZERO, () -> renewOnce(gateway.attemptTimeout));
  }

  /** Replaces its value. Its token and its deadline stay. */
  public void setValue(String value) throws TidelockException, InterruptedException {
    write("set-value", Map.of("handle", handle(), "value", value));
  }

  public void setValue(String value, Condition ifHeld)
      throws TidelockException, InterruptedException {
    write("set-value", ifHeld.addTo(Map.of("handle", handle(), "value", value)));
  }

  /**
   * Ends it here, even if this fails, and keeps it for one TTL for {@link Client#adopt}. The token
   * stays and so fences nobody: let your writes finish first.
   */
  public void handOff() throws TidelockException, InterruptedException {
    end();
    write("hand-off", handle);
  }

  /** Gives it up. It is unsafe from now on, even if this fails. */
  public void release() throws TidelockException, InterruptedException {
    end();
    AtomicBoolean mayHaveWorked = new AtomicBoolean();
    gateway.retry(Duration.ZERO, () -> {
      try {
        return gateway.send(gateway.post("release", handle), Object.class);
      } catch (TidelockException failure) {
        if (failure.is("gone") && mayHaveWorked.get()) {
          return null;
        }
        mayHaveWorked.compareAndSet(false, failure.outcomeUnknown());
        throw new TidelockException(failure.code(), mayHaveWorked.get(), failure.getMessage());
      }
    });
  }

  /** Ends it, even if this fails, and returns a secret ticket for {@link Client#redeem}. */
  public String transfer() throws TidelockException, InterruptedException {
    end();
    return gateway.writeOnce("transfer", handle, Duration.ZERO, Transferred.class).ticket();
  }

  /** Releases it, unless it has ended. If that fails, the lease expires. */
  @Override
  public void close() {
    boolean interrupted = Thread.interrupted(); // The usual way to stop work that is in doubt.
    try {
      if (!ended) {
        release();
      }
    } catch (TidelockException failure) {
      log(failure);
    } catch (InterruptedException again) {
      interrupted = true;
    }
    if (interrupted) {
      Thread.currentThread().interrupt();
    }
  }

  /** A grant that took long, as after a wait or a retry, is renewed before the program sees it. */
  Lease start() throws TidelockException, InterruptedException {
    try {
      if (safeFor().compareTo(ttl.dividedBy(2)) < 0) {
        renew();
      }
    } catch (TidelockException failure) {
      log(failure);
    }
    if (!safe()) {
      WORKERS.execute(this::close);
      throw new TidelockException("too_late", true, "the grant came too late to be safe");
    }
    tick();
    return this;
  }

  /** A renewal does not wait for the one before, whose gateway may have hung. */
  private void tick() {
    Duration untilDoubt = safeFor().minus(ttl.dividedBy(4));
    if (untilDoubt.isNegative()) {
      raiseDoubt();
    }
    if (ended || !autoRenew && untilDoubt.isNegative()) {
      return;
    }
    boolean due = safeFor().compareTo(ttl.multipliedBy(2).dividedBy(3)) < 0;
    if (autoRenew && due && roomForRenewals.tryAcquire()) {
      WORKERS.execute(this::renewInBackground);
    }
    long pause = ttl.toNanos() / 8;
    TIMER.schedule(this::tick,
        untilDoubt.isNegative() ? pause : Math.min(pause, untilDoubt.toNanos()),
        TimeUnit.NANOSECONDS);
  }

  private void renewInBackground() {
    try {
      renewOnce(ttl);
    } catch (TidelockException | InterruptedException failure) {
      log(failure);
    } finally {
      roomForRenewals.release();
    }
  }

  /** It has no idempotency key, so it is a new renewal each time, and counts from its own send. */
  private Renewal renewOnce(Duration timeout) throws TidelockException, InterruptedException {
    Deadline sent = Deadline.now();
    try {
      Renewal renewal = gateway.send(gateway.post("renew", handle).timeout(timeout), Renewal.class);
      extend(safeUntil(sent, renewal.safeForMs()));
      return renewal;
    } catch (TidelockException failure) {
      if (failure.is("gone")) {
        end();
      } else if (failure.is("revoked")) {
        autoRenew = false;
        raiseDoubt();
      }
      throw failure;
    }
  }

  private void write(String path, Map<String, ?> body)
      throws TidelockException, InterruptedException {
    gateway.writeOnce(path, body, Duration.ZERO, Object.class);
  }

  private synchronized void extend(Deadline until) {
    if (until.nanos() - safeUntil.nanos() > 0) {
      safeUntil = until;
    }
  }

  private void end() {
    ended = true;
    raiseDoubt();
  }

  /** On a worker, since the program's callbacks may block. */
  private void raiseDoubt() {
    if (!doubt.isDone()) {
      WORKERS.execute(() -> doubt.complete(null));
    }
  }

  /** Java has no clock that NTP leaves alone, and Linux lets NTP slow one by a tenth. */
  private static Deadline safeUntil(Deadline sent, long safeForMs) {
    return sent.plus(Duration.ofMillis(safeForMs).multipliedBy(9).dividedBy(10));
  }

  private static void log(Exception failure) {
    System.getLogger("tidelock")
        .log(System.Logger.Level.DEBUG, "a call for a lease failed", failure);
  }

  private static Thread daemon(Runnable work) {
    Thread thread = new Thread(work, "tidelock");
    thread.setDaemon(true);
    return thread;
  }
}
