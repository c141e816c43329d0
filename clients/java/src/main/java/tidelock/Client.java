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
import java.util.concurrent.atomic.AtomicLong;

/**
 * Holds leases through `tidelock gateway`. Any thread may use it, and each acquire contends alone.
 */
public final class Client {
  private record Validity(boolean current) {}

  private record Page(List<NameInfo> names, String after) {}

  private final Gateway gateway;
  private final AtomicLong highestToken;
  private final Condition condition; // Null if there is none.

  /** With the key file that TIDELOCK_KEY names. */
  public Client(URI url) throws IOException {
    this(url, KeyFile.named(System.getenv("TIDELOCK_KEY")));
  }

  /**
   * The URL is a gateway's, or a load balancer's. It rereads the key file if its key stops
   * working.
   */
  public Client(URI url, Path keyFile) throws IOException {
    this(url, keyFile, HttpClient.newBuilder(), Duration.ofSeconds(10));
  }

  /** With HTTP settings, such as an SSLContext, and a time to go on retrying each call. */
  public Client(URI url, Path keyFile, HttpClient.Builder http, Duration retryFor)
      throws IOException {
    this(new Gateway(url, keyFile, http.version(HttpClient.Version.HTTP_1_1).build(), retryFor),
        new AtomicLong(), null);
  }

  private Client(Gateway gateway, AtomicLong highestToken, Condition condition) {
    this.gateway = gateway;
    this.highestToken = highestToken;
    this.condition = condition;
  }

  /**
   * A view of this client whose own writes have this condition, in place of any other. Its leases
   * outlast the condition.
   */
  public Client ifHeld(Condition held) {
    return new Client(gateway, highestToken, Objects.requireNonNull(held));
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
   * once, and the token stays. Otherwise it waits for the old deadline, and gets a new token.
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
    write("revoke", Map.of("name", name), Duration.ZERO, Object.class);
  }

  /** The name gets no new holder until {@link #uncordon}. */
  public void cordon(String name, String reason) throws TidelockException, InterruptedException {
    write("cordon", Map.of("name", name, "reason", reason), Duration.ZERO, Object.class);
  }

  public void uncordon(String name) throws TidelockException, InterruptedException {
    write("uncordon", Map.of("name", name), Duration.ZERO, Object.class);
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

  /** The old holder has lost its lease by now, so no failure means that nothing was done. */
  private Lease.Grant adoptTicket(String ticket) throws TidelockException, InterruptedException {
    try {
      return write("adopt", Map.of("ticket", ticket), Duration.ZERO, Lease.Grant.class);
    } catch (TidelockException failure) {
      throw new TidelockException(failure.code(), true, failure.getMessage());
    }
  }

  private <T> T write(String path, Map<String, ?> body, Duration wait, Class<T> answer)
      throws TidelockException, InterruptedException {
    return gateway.writeOnce(path, condition == null ? body : condition.addTo(body), wait, answer);
  }

  private Lease hold(String path, Map<String, ?> body, Terms terms)
      throws TidelockException, InterruptedException {
    return hold(path, body, terms.maxWait(), terms.autoRenew());
  }

  private Lease hold(String path, Map<String, ?> body, Duration wait, boolean autoRenew)
      throws TidelockException, InterruptedException {
    long floor = highestToken.get();
    Deadline firstSent = Deadline.now();
    Lease.Grant grant = write(path, body, wait, Lease.Grant.class);
    while (grant.ticket() != null) {
      Thread.sleep(grant.retryAfterMs());
      firstSent = Deadline.now();
      grant = adoptTicket(grant.ticket());
    }
    Lease lease = new Lease(gateway, grant, firstSent, autoRenew);
    boolean wasHandedOff =
        body.get("handle") instanceof String old && old.startsWith(grant.token() + "-");
    if (grant.token() <= floor && !wasHandedOff) {
      lease.close();
      throw new TidelockException("stale_grant", true,
          "the grant's token is not above " + floor + ", so the cluster has lost saved writes");
    }
    highestToken.accumulateAndGet(grant.token(), Math::max);
    return lease.start();
  }
}
