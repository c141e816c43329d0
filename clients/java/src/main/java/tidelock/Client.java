package tidelock;

import static tidelock.Gateway.escape;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Holds leases through `tidelock gateway`. Any thread may use it, and each acquire contends alone.
 */
public final class Client {
  private record Validity(boolean current) {}

  private record Page(List<NameInfo> names, String after) {}

  private final Gateway gateway;
  private final TokenOrder tokens;
  private final Condition condition; // Null if there is none.

  /** With the key file that TIDELOCK_KEY names. */
  public Client(URI url) throws IOException {
    this(url, KeyFile.named(System.getenv("TIDELOCK_KEY")));
  }

  /**
   * The URL is a gateway's, or a load balancer's. The client follows a replaced key file.
   */
  public Client(URI url, Path keyFile) throws IOException {
    this(url, keyFile, HttpClient.newBuilder(), Duration.ofSeconds(10));
  }

  /**
   * With HTTP settings, such as an SSLContext, and a time to go on retrying each call. The client
   * sets the builder's version and executor.
   */
  public Client(URI url, Path keyFile, HttpClient.Builder http, Duration retryFor)
      throws IOException {
    this(new Gateway(url, keyFile, http, retryFor), new TokenOrder(), null);
    Doubt.startThreads();
  }

  private Client(Gateway gateway, TokenOrder tokens, Condition condition) {
    this.gateway = gateway;
    this.tokens = tokens;
    this.condition = condition;
  }

  /**
   * A view of this client whose own writes have this condition, in place of any other. Its leases
   * outlast the condition.
   */
  public Client ifHeld(Condition held) {
    return new Client(gateway, tokens, Objects.requireNonNull(held));
  }

  /** Fails with the code "busy" if others have the name until the wait ends. */
  public Lease acquire(String name, Terms terms) throws TidelockException, InterruptedException {
    return hold("acquire", claim(name, terms), terms);
  }

  /** Takes over the name for which {@link Lease#transfer} gave this ticket. */
  public Lease redeem(String ticket, Terms terms) throws TidelockException, InterruptedException {
    return hold("redeem",
        Map.of("ticket", ticket, "ttl_ms", terms.ttl().toMillis(), "value", terms.value()), terms);
  }

  /**
   * Takes over the lease with this {@link Lease#handle}, and renews it. After a hand-off that is at
   * once, and the token stays. Otherwise it waits for the old deadline, through any outage, and
   * gets a new token.
   */
  public Lease adopt(String handle) throws TidelockException, InterruptedException {
    return hold("adopt", Map.of("handle", handle.strip()), Duration.ZERO, true);
  }

  /**
   * Revokes the name's holders, and takes it ahead of every waiter once they are gone. If the terms
   * have no wait, it waits up to a day.
   */
  public Lease preempt(String name, Terms terms) throws TidelockException, InterruptedException {
    return preempt(name, Map.of(), terms);
  }

  /** The same, but it revokes only the holder with this token. */
  public Lease preempt(String name, long token, Terms terms)
      throws TidelockException, InterruptedException {
    return preempt(name, Map.of("token", Long.toString(token)), terms);
  }

  /** Stops the name's holders from renewing. They may believe until their deadlines. */
  public void revoke(String name) throws TidelockException, InterruptedException {
    write("revoke", Map.of("name", name));
  }

  /** The name gets no new holder until {@link #uncordon}. */
  public void cordon(String name, String reason) throws TidelockException, InterruptedException {
    write("cordon", Map.of("name", name, "reason", reason));
  }

  public void uncordon(String name) throws TidelockException, InterruptedException {
    write("uncordon", Map.of("name", name));
  }

  public NameInfo get(String name) throws TidelockException, InterruptedException {
    return gateway.read("get?name=" + escape(name), NameInfo.class);
  }

  /** The names in use under a prefix, each with its oldest holder. */
  public List<NameInfo> list(String prefix) throws TidelockException, InterruptedException {
    List<NameInfo> names = new ArrayList<>();
    for (String after = ""; after != null;) {
      Page page =
          gateway.read("list?prefix=" + escape(prefix) + "&after=" + escape(after), Page.class);
      names.addAll(page.names());
      after = page.after();
    }
    return names;
  }

  /** Whether this fencing token holds the name now. */
  public boolean validate(String name, long token) throws TidelockException, InterruptedException {
    return gateway.read("validate?name=" + escape(name) + "&token=" + token, Validity.class)
        .current();
  }

  /** Follows the changes under a prefix that come after this call. */
  public Watch watch(String prefix) throws TidelockException, InterruptedException {
    return new Watch(gateway, prefix, null).start();
  }

  /** Follows the changes after a revision. Zero is the cluster's beginning. */
  public Watch watch(String prefix, long after) {
    return new Watch(gateway, prefix, after);
  }

  /** The records of a space that an operator has added. Its writes have this view's condition. */
  public Space space(String name) {
    return new Space(gateway, name, condition);
  }

  private static Map<String, Object> claim(String name, Terms terms) {
    return new HashMap<>(Map.of("name", name, "ttl_ms", terms.ttl().toMillis(), "wait_ms",
        terms.maxWait().toMillis(), "limit", terms.limit(), "value", terms.value()));
  }

  private Lease preempt(String name, Map<String, String> victim, Terms terms)
      throws TidelockException, InterruptedException {
    Terms patient = terms.maxWait().isZero() ? terms.waiting(Duration.ofDays(1)) : terms;
    Map<String, Object> body = claim(name, patient);
    body.putAll(victim);
    return hold("preempt", body, patient);
  }

  private void write(String path, Map<String, ?> body)
      throws TidelockException, InterruptedException {
    new Call(gateway, Duration.ZERO, condition).writeOnce(path, body, Object.class);
  }

  private Lease hold(String path, Map<String, ?> body, Terms terms)
      throws TidelockException, InterruptedException {
    return hold(path, body, terms.maxWait(), terms.autoRenew());
  }

  private Lease hold(String path, Map<String, ?> body, Duration wait, boolean autoRenew)
      throws TidelockException, InterruptedException {
    Call call = new Call(gateway, wait, condition);
    Map<String, Object> fields = new HashMap<>(body);
    try {
      while (true) {
        Lease lease = tryToHold(call, path, fields, autoRenew);
        if (lease != null) {
          return lease;
        }
        if (!Call.isReversible(path) || call.waitLeftMs() == 0) {
          throw new TidelockException("too_late", true, "the grant came too late to be safe");
        }
        fields.replace("wait_ms", call.waitLeftMs());
      }
    } catch (TidelockException failure) {
      tokens.note(failure);
      throw call.exit(failure);
    } finally {
      call.leaveUnsettled();
    }
  }

  /** Returns null if the grant came too late to be safe. */
  private Lease tryToHold(Call call, String path, Map<String, ?> body, boolean autoRenew)
      throws TidelockException, InterruptedException {
    long floor = tokens.floor();
    Map<String, ?> request = body;
    if (path.equals("adopt") || path.equals("redeem")) {
      Unclaimed.Step step = call.beginSpending(path, request, floor);
      request = step.request().body();
      floor = step.tokenFloor();
    }
    Lease.Grant grant = call.writeOnce(path, request, Lease.Grant.class);
    while (grant.ticket() != null) {
      call.outlastAnyOutage(); // Only this call has the ticket, which keeps rivals out.
      request = Map.of("ticket", grant.ticket());
      call.moveOnTo(request);
      // A replayed answer may be old, so the pause counts from its request.
      Deadline poll = call.firstSent().plus(Duration.ofMillis(grant.retryAfterMs()));
      try {
        Thread.sleep(Math.max(poll.left().toMillis(), 0) + 1);
      } catch (InterruptedException interrupt) {
        call.sendUnawaited(); // The ticket then lasts a whole TTL, for the program's retry.
        throw interrupt;
      }
      grant = call.writeOnce(path, request, Lease.Grant.class);
    }
    Lease lease = new Lease(gateway, grant, call.firstSent());
    boolean wasHandedOff =
        body.get("handle") instanceof String old && old.startsWith(grant.token() + "-");
    if (!tokens.admit(grant.token(), wasHandedOff ? 0 : floor)) {
      call.settle();
      lease.close();
      throw TokenOrder.refusal();
    }
    boolean isHeld = false;
    try {
      isHeld = lease.start(call, autoRenew);
    } finally {
      if (!isHeld && Call.isCancellable(path)) {
        gateway.sendUnawaited("release", Map.of("handle", grant.handle()));
      }
    }
    if (isHeld) {
      call.settle();
      return lease;
    }
    if (lease.hasEnded()) {
      call.settle();
      if (call.resumed()) {
        throw new TidelockException("gone", false, "what an earlier call had won has expired");
      }
    }
    return null;
  }
}
