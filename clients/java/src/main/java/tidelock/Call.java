package tidelock;

import java.net.http.HttpRequest;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;

/**
 * One call of the program's, through all its steps and their retries. Its effect only rises, and
 * every failure leaves through {@link #exit}, so no later refusal hides what an earlier request
 * did.
 */
final class Call {
  private static final long MAX_BACKOFF_MS = 500;
  private static final String KEY_TOO_OLD = "idempotency_key_too_old";

  private enum Effect { NONE, MAYBE, DONE }

  private final Gateway gateway;
  private final Duration wait;
  private final Condition condition; // Null if there is none.
  private Deadline endOfWait;
  private Effect effect = Effect.NONE;
  private int attempts; // Of the latest request.
  private Deadline firstSent; // Of the latest idempotency key.
  private Condition sentUnder; // Of the latest request.
  private boolean resumed; // It goes on from an earlier call's step.
  private Unclaimed.Request first; // Null unless the call spends a handle or a ticket.
  private Unclaimed.Step step; // Where a retry of such a call would go on, or null.

  Call(Gateway gateway) {
    this(gateway, Duration.ZERO, null);
  }

  Call(Gateway gateway, Duration wait, Condition condition) {
    this.gateway = gateway;
    this.wait = wait;
    this.condition = condition;
    this.endOfWait = Deadline.now().plus(wait);
  }

  long waitLeftMs() {
    return Math.max(endOfWait.left().toMillis(), 0);
  }

  Deadline firstSent() {
    return firstSent;
  }

  boolean resumed() {
    return resumed;
  }

  /** Begins a call that spends a handle or a ticket, and returns the step to take. */
  Unclaimed.Step beginSpending(String path, Map<String, ?> body, long tokenFloor)
      throws InterruptedException {
    Unclaimed.Request request = new Unclaimed.Request(path, Map.copyOf(body));
    Unclaimed.Step left = gateway.unclaimed.enter(request);
    first = request;
    resumed = left != null;
    step = resumed ? left : new Unclaimed.Step(request, null, tokenFloor);
    return step;
  }

  /** The call's next request has this body. */
  void moveOnTo(Map<String, ?> body) {
    step = new Unclaimed.Step(new Unclaimed.Request(first.path(), body), null, step.tokenFloor());
  }

  /** The caller has what the call won, or nothing is left of that. */
  void settle() {
    step = null;
  }

  /** Every call that may spend a handle or a ticket ends here, however it ends. */
  void leaveUnsettled() {
    if (first != null) {
      gateway.unclaimed.leave(first, step);
    }
  }

  void outlastAnyOutage() {
    endOfWait = Deadline.now().plus(ChronoUnit.CENTURIES.getDuration());
  }

  /** Only an acquire takes nothing from anybody, so only it may be asked for anew. */
  static boolean isReversible(String path) {
    return path.equals("acquire");
  }

  /** No retry could collect what these have won, so it is given back if the call fails. */
  static boolean isCancellable(String path) {
    return path.equals("acquire") || path.equals("preempt");
  }

  TidelockException exit(TidelockException failure) {
    return new TidelockException(failure.code(), effect != Effect.NONE, failure.getMessage());
  }

  /** For a request with no idempotency key, where an answer speaks for its own attempt alone. */
  <T> T retry(Gateway.Attempt<T> attempt) throws TidelockException, InterruptedException {
    try {
      return retryUntil(endOfStep(), () -> {
        try {
          return attempt.run();
        } catch (TidelockException failure) {
          note(failure);
          throw failure;
        }
      });
    } catch (TidelockException failure) {
      throw exit(failure);
    }
  }

  /** For a request with no idempotency key. A copy of it may run though the first is refused. */
  void noteCopy() {
    if (effect == Effect.NONE) {
      effect = Effect.MAYBE;
    }
  }

  /**
   * Retries under one idempotency key, so the last answer speaks for all attempts, and a wait keeps
   * its place in line. For 30 s after a recovery the cluster refuses even new keys. The call then
   * takes another key, unless that could repeat an irreversible step. So does an acquire whose
   * place in line ended before its wait did.
   */
  <T> T writeOnce(String path, Map<String, ?> body, Class<T> type)
      throws TidelockException, InterruptedException {
    Deadline end = endOfStep();
    Map<String, Object> fields = new HashMap<>(body);
    while (true) {
      Unclaimed.Key key = nextKey();
      try {
        T answer = retryUntil(end, () -> sendOrRecall(path, fields, key, type));
        effect = Effect.DONE;
        return answer;
      } catch (InterruptedException interrupt) {
        cancel(path, fields, key);
        throw interrupt;
      } catch (TidelockException failure) {
        if (failure.is("condition_failed") && !Objects.equals(sentUnder, condition)) {
          setKey(null); // The earlier call's step has not run, and never will.
          continue;
        }
        boolean neverRan = failure.is(KEY_TOO_OLD) && attempts == 1;
        if (!neverRan) {
          note(failure);
        }
        if (failure.is("gone") || failure.is("revoked")) {
          settle();
        } else if (neverRan || !failure.outcomeUnknown()) {
          setKey(null); // Its refusal would be replayed.
        }
        boolean lostItsPlace = failure.is("busy") && endOfWait.nanosLeft() > 0;
        boolean mayAskAnew =
            neverRan || isReversible(path) && (lostItsPlace || failure.is(KEY_TOO_OLD));
        if (!mayAskAnew || end.left().isNegative()) {
          if (failure.is("unavailable")) {
            cancel(path, fields, key);
          }
          throw exit(failure);
        }
      }
      Thread.sleep(MAX_BACKOFF_MS);
      fields.replace("wait_ms", waitLeftMs());
    }
  }

  /** Nobody will ask again for what this request may have won, or may yet win. */
  private void cancel(String path, Map<String, ?> fields, Unclaimed.Key key) {
    if (attempts > 0 && isCancellable(path)) {
      gateway.begin(post("cancel-" + path, fields, key)).closeAfter(gateway.retryFor);
    }
  }

  /** Sends the next step, and leaves its answer to a retry of the call. */
  void sendUnawaited() {
    sentUnder = condition;
    gateway.begin(post(first.path(), step.request().body(), nextKey()))
        .closeAfter(gateway.retryFor);
  }

  private HttpRequest.Builder post(String path, Map<String, ?> fields, Unclaimed.Key key) {
    Map<String, ?> body = sentUnder == null ? fields : sentUnder.addTo(fields);
    return gateway.post(path, body).header("Idempotency-Key", key.text());
  }

  /**
   * A step first runs only under this call's condition. If an earlier call's send has taken the
   * key, only that same request gets its answer.
   */
  private <T> T sendOrRecall(String path, Map<String, ?> fields, Unclaimed.Key key, Class<T> type)
      throws TidelockException, InterruptedException {
    for (Iterator<Condition> conditions = key.conditions().iterator();;) {
      sentUnder = conditions.next();
      try {
        return send(path, fields, key, type);
      } catch (TidelockException failure) {
        if (!failure.is("idempotency_key_reused") || !conditions.hasNext()) {
          throw failure;
        }
      }
    }
  }

  private <T> T send(String path, Map<String, ?> fields, Unclaimed.Key key, Class<T> type)
      throws TidelockException, InterruptedException {
    var request = post(path, fields, key);
    if (Gateway.URGENT.contains(path)) {
      return gateway.sendUrgent(request, Duration.ZERO, () -> attempts++, type);
    }
    if (wait.isZero()) {
      return gateway.send(request, gateway.attemptTimeout, type);
    }
    Duration inLine = Collections.min(List.of(wait, gateway.attemptTimeout.multipliedBy(2)));
    return gateway.sendWait(request, gateway.attemptTimeout.plus(inLine), type);
  }

  private Unclaimed.Key nextKey() {
    Unclaimed.Key key = step == null ? null : step.key();
    if (key == null) {
      key = new Unclaimed.Key(
          Instant.now().getEpochSecond() + "-" + UUID.randomUUID(), Deadline.now(), List.of());
    }
    key = key.under(condition);
    setKey(key);
    firstSent = key.firstSent();
    return key;
  }

  private void setKey(Unclaimed.Key key) {
    if (step != null) {
      step = new Unclaimed.Step(step.request(), key, step.tokenFloor());
    }
  }

  private Deadline endOfStep() {
    return (endOfWait.nanosLeft() > 0 ? endOfWait : Deadline.now()).plus(gateway.retryFor);
  }

  private void note(TidelockException failure) {
    if (failure.outcomeUnknown() && effect == Effect.NONE) {
      effect = Effect.MAYBE;
    }
  }

  private <T> T retryUntil(Deadline end, Gateway.Attempt<T> attempt)
      throws TidelockException, InterruptedException {
    attempts = 0;
    for (long backoff = 10;; backoff = Math.min(2 * backoff, MAX_BACKOFF_MS)) {
      if (Thread.interrupted()) {
        throw new InterruptedException(); // Before the request, which could still win a lease.
      }
      try {
        attempts++;
        return attempt.run();
      } catch (TidelockException failure) {
        boolean mayPass = failure.is("unavailable")
            || failure.is("unauthenticated")
                && gateway.key.replaces(
                    failure.bearer, Deadline.now().plus(gateway.attemptTimeout));
        if (!mayPass || end.left().isNegative()) {
          throw failure;
        }
      }
      Thread.sleep(ThreadLocalRandom.current().nextLong(backoff / 2, backoff));
    }
  }
}
