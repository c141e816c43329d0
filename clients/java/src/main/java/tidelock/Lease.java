package tidelock;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * A lease. Do its work only while {@link #safe}, and pass its {@link #token} to what it protects.
 */
public final class Lease implements AutoCloseable {
  /** An adoption that must wait has only the last two. */
  record Grant(long token, String handle, String savedHandle, long ttlMs, long safeForMs,
      String ticket, long retryAfterMs) {}

  private record Transferred(String ticket) {}

  private final Gateway gateway;
  private final long token;
  private final Map<String, String> handle;
  private final String savedHandle;
  private final Duration ttl;
  private final Doubt doubt;
  private final Renewals renewals;
  /** The calls that gave it up, or may have. They are all of one way. */
  private final List<String> givenUpBy = new ArrayList<>();
  private volatile boolean hasNoSuccessor; // It was revoked before it could be passed on.
  private volatile boolean ended;
  private volatile boolean renewsItself;
  private volatile Deadline safeUntil;

  Lease(Gateway gateway, Grant grant, Deadline firstSent) {
    this.gateway = gateway;
    this.token = grant.token();
    this.handle = Map.of("handle", grant.handle());
    this.savedHandle = grant.savedHandle();
    this.ttl = Duration.ofMillis(grant.ttlMs());
    this.doubt = new Doubt(ttl.dividedBy(8));
    this.renewals = new Renewals(gateway, this, handle, ttl);
    this.safeUntil = safeUntil(firstSent, grant.safeForMs());
  }

  /** The fencing token, which is higher than that of every earlier grant. */
  public long token() {
    return token;
  }

  /** A secret for a successor's {@link Client#adopt}. It cannot renew or give up the lease. */
  public String handle() {
    return savedHandle;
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
   * A callback that blocks keeps a thread for that long. All callers share this future, so it
   * cannot be cancelled; its copy() can.
   */
  public CompletableFuture<Void> inDoubt() {
    return doubt.future();
  }

  /** Why it first fell into doubt. */
  public Trouble trouble() {
    return doubt.trouble();
  }

  /** Renews it now. */
  public void renew() throws TidelockException, InterruptedException {
    doubt.expect(Trouble.CUT_OFF);
    renewals.renewNow(new Call(gateway));
  }

  /** Replaces its value. Its token and its deadline stay. */
  public void setValue(String value) throws TidelockException, InterruptedException {
    write("set-value", Map.of("handle", handle.get("handle"), "value", value));
  }

  public void setValue(String value, Condition ifHeld)
      throws TidelockException, InterruptedException {
    write("set-value", ifHeld.addTo(Map.of("handle", handle.get("handle"), "value", value)));
  }

  /**
   * Ends it here, even if this fails, and keeps it for one TTL for {@link Client#adopt}. The token
   * stays and so fences nobody: let your writes finish first.
   */
  public void handOff() throws TidelockException, InterruptedException {
    giveUp("hand-off");
    try {
      write("hand-off", handle);
    } catch (TidelockException failure) {
      hasNoSuccessor = failure.is("revoked");
      if (hasNoSuccessor) {
        synchronized (givenUpBy) {
          givenUpBy.removeIf("hand-off" ::equals); // Earlier attempts have no successor either.
        }
      } else if (!failure.outcomeUnknown()) {
        withdraw("hand-off");
      }
      throw failure;
    } catch (InterruptedException interrupt) {
      gateway.sendUnawaited("hand-off", handle); // A second one changes nothing.
      throw interrupt;
    }
  }

  /**
   * Gives it up. It is unsafe from now on, even if this fails. This does nothing if the lease may
   * be a successor's: during or after a {@link #handOff} that was not refused, or a {@link
   * #transfer} that did not fail.
   */
  public void release() throws TidelockException, InterruptedException {
    if (!tryToGiveUp("release")) {
      return;
    }
    try {
      new Call(gateway).retry(()
                                  -> gateway.send(gateway.post("release", handle),
                                      gateway.attemptTimeout, Object.class));
    } catch (TidelockException failure) {
      boolean anEarlierAttemptMayHaveWorked = failure.is("gone") && failure.outcomeUnknown();
      if (!anEarlierAttemptMayHaveWorked) {
        throw failure;
      }
    } catch (InterruptedException interrupt) {
      gateway.sendUnawaited("release", handle); // Only the wait for its answer ends.
      throw interrupt;
    }
  }

  /** Ends it, even if this fails, and returns a secret ticket for {@link Client#redeem}. */
  public String transfer() throws TidelockException, InterruptedException {
    giveUp("transfer");
    Call call = new Call(gateway);
    try {
      call.beginSpending("transfer", handle, 0);
      String ticket = call.writeOnce("transfer", handle, Transferred.class).ticket();
      call.settle();
      return ticket;
    } catch (TidelockException | InterruptedException failure) {
      hasNoSuccessor = failure instanceof TidelockException refusal && refusal.is("revoked");
      withdraw("transfer"); // If it ran, the handle can release nothing.
      throw failure;
    } finally {
      call.leaveUnsettled();
    }
  }

  /** Releases it, unless it has ended. If that fails, the lease expires. */
  @Override
  public void close() {
    boolean interrupted = Thread.interrupted(); // The usual way to stop work that is in doubt.
    try {
      if (!ended || hasNoSuccessor) {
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

  /**
   * A grant that took long, as after a wait or a retry, is renewed before the program sees it.
   * Returns false if the lease is still not safe.
   */
  boolean start(Call call, boolean autoRenew) throws InterruptedException {
    try {
      if (safeFor().compareTo(ttl.dividedBy(2)) < 0) {
        renewals.renewNow(call);
      }
    } catch (TidelockException failure) {
      log(failure);
    }
    if (!safe()) {
      return false;
    }
    renewsItself = autoRenew;
    expectRenewals();
    doubt.start(doubtDue());
    if (autoRenew) {
      renewals.start();
    }
    return true;
  }

  boolean hasEnded() {
    return ended;
  }

  void onRenewed(Deadline sent, long safeForMs) {
    Deadline until = safeUntil(sent, safeForMs);
    synchronized (doubt) { // The program may hold this lease's own monitor for a long time.
      if (until.nanos() - safeUntil.nanos() > 0) {
        safeUntil = until;
        doubt.postpone(doubtDue());
        expectRenewals();
      }
    }
  }

  void onRenewalFailed(TidelockException failure) {
    if (failure.is("gone")) {
      end(Trouble.TAKEN_OVER);
    } else if (failure.is("revoked")) {
      boolean preempted = failure.getMessage().contains("it was preempted");
      doubt.raise(preempted ? Trouble.PREEMPTED : Trouble.REVOKED);
      renewals.stop();
    }
    noteIfDenied(failure);
    log(failure);
  }

  void noteIfDenied(TidelockException failure) {
    if (failure.is("denied") || failure.is("unauthenticated")) {
      doubt.expect(Trouble.DENIED);
    }
  }

  private void write(String path, Map<String, ?> body)
      throws TidelockException, InterruptedException {
    new Call(gateway).writeOnce(path, body, Object.class);
  }

  /**
   * A lease is given up in one way, which may be tried again. A second way would undo the first.
   */
  private boolean tryToGiveUp(String way) {
    synchronized (givenUpBy) { // Before the doubt, whose callback may well release.
      if (!givenUpBy.isEmpty() && !givenUpBy.contains(way)) {
        ended = true;
        return false;
      }
      givenUpBy.add(way);
    }
    end(Trouble.NONE);
    return true;
  }

  private void withdraw(String way) {
    synchronized (givenUpBy) {
      givenUpBy.remove(way);
    }
  }

  private void giveUp(String way) throws TidelockException {
    if (!tryToGiveUp(way)) {
      throw new TidelockException(
          "invalid", false, "nothing was done: the lease was given up in another way");
    }
  }

  private void expectRenewals() {
    doubt.expect(renewsItself ? Trouble.CUT_OFF : Trouble.NOT_RENEWED);
  }

  private void end(Trouble unlessInDoubt) {
    ended = true;
    doubt.trouble(); // A doubt that has fallen due came first.
    doubt.raise(unlessInDoubt);
    renewals.stop();
  }

  private Deadline doubtDue() {
    return safeUntil.plus(ttl.dividedBy(-4));
  }

  /** Java has no clock that NTP leaves alone, and Linux lets NTP slow one by a tenth. */
  private static Deadline safeUntil(Deadline sent, long safeForMs) {
    return sent.plus(Duration.ofMillis(safeForMs).multipliedBy(9).dividedBy(10));
  }

  static void log(Exception failure) {
    System.getLogger("tidelock")
        .log(System.Logger.Level.DEBUG, "a call for a lease failed", failure);
  }
}
