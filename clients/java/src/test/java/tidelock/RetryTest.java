package tidelock;

import static org.junit.Assert.assertEquals;
import static org.junit.Assert.assertThrows;
import static org.junit.Assert.assertTrue;
import static tidelock.ClientTest.KEY;
import static tidelock.ClientTest.LONG;
import static tidelock.ClientTest.URL;

import com.sun.net.httpserver.HttpServer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.UnaryOperator;
import org.junit.Rule;
import org.junit.Test;
import org.junit.rules.Timeout;

/** A call is interrupted and made again. It runs against the cluster of ClientTest. */
public final class RetryTest {
  @Rule public final Timeout timeout = Timeout.seconds(60);

  private static FutureTask<Lease> begin(Callable<Lease> call) {
    FutureTask<Lease> task = new FutureTask<>(call);
    new Thread(task).start();
    return task;
  }

  private static FutureTask<Lease> beginAdopting(Client client, String name, Lease old)
      throws Exception {
    FutureTask<Lease> adoption = begin(() -> client.adopt(old.handle()));
    while (client.validate(name, old.token())) {
      Thread.sleep(10);
    }
    return adoption;
  }

  @Test
  public void aRetryGoesOnFromAnAdoptionThatHasYetToNoticeItsInterrupt() throws Exception {
    Client client = new Client(URL, KEY);
    Lease old = client.acquire("retry/early", Terms.ofTtl(Duration.ofSeconds(6)));
    FutureTask<Lease> first = beginAdopting(client, "retry/early", old);
    FutureTask<Lease> retry = begin(() -> client.adopt(old.handle()));
    Thread.sleep(200);
    first.cancel(true);
    try (Lease lease = retry.get()) {
      assertTrue(lease.token() > old.token());
    }
  }

  /** A gateway whose answer depends only on the request's body. */
  private static HttpServer serve(UnaryOperator<String> answerTo) throws Exception {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getByName("127.0.0.1"), 0), 0);
    server.createContext("/", exchange -> {
      String answer = answerTo.apply(
          new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8));
      exchange.sendResponseHeaders(answer.contains("code") ? 410 : 200, 0);
      exchange.getResponseBody().write(answer.getBytes(StandardCharsets.UTF_8));
      exchange.close();
    });
    server.start();
    return server;
  }

  private static Client clientOf(HttpServer server) throws Exception {
    return new Client(URI.create("http://127.0.0.1:" + server.getAddress().getPort()), KEY);
  }

  @Test
  public void aWatchResumesUnderAReplacedKey() throws Exception {
    Path file = Files.createTempFile(KEY.getParent(), "watcher", ".key");
    Files.writeString(file, "tidelock-principal-key-1:AQE");
    HttpServer server = serve(body -> "");
    server.createContext("/v1/watch", exchange -> { // The stream stays open.
      String asked = exchange.getRequestHeaders().getFirst("Authorization") + " "
          + exchange.getRequestURI().getQuery();
      String data = Gateway.JSON.toJson(Map.of("revision", "8", "kind", "granted", "name", asked));
      exchange.sendResponseHeaders(200, 0);
      exchange.getResponseBody().write(
          ("event: change\ndata: " + data + "\n\n").repeat(2).getBytes(StandardCharsets.UTF_8));
      exchange.getResponseBody().flush();
    });
    Gateway gateway = new Gateway(URI.create("http://127.0.0.1:" + server.getAddress().getPort()),
        file, HttpClient.newBuilder(), Duration.ofSeconds(30));
    try (Watch watch = new Watch(gateway, "a", 7L)) {
      assertTrue(watch.next().name().endsWith(":AQE prefix=a&after=7"));
      Files.writeString(file, "tidelock-principal-key-1:AQI");
      while (!gateway.key.text().endsWith(":AQI")) {
        Thread.sleep(10);
      }
      assertTrue(watch.next().name().endsWith(":AQI prefix=a&after=8"));
    } finally {
      server.stop(0);
    }
  }

  private static String grant(long token) {
    return Gateway.JSON.toJson(new Lease.Grant(token, "h", "h", 600_000, 600_000, null, 0));
  }

  private static String failure(String code, String outcome) {
    return Gateway.JSON.toJson(Map.of("code", code, "outcome", outcome, "error", code));
  }

  @Test
  public void aRetrysGrantIsNotStaleThoughAHigherTokenCameInBetween() throws Exception {
    AtomicBoolean isRetry = new AtomicBoolean();
    HttpServer server = serve(body -> {
      if (body.contains("name")) {
        return grant(9);
      }
      return isRetry.get() ? grant(5) : failure("full", "unknown");
    });
    try {
      Client client = clientOf(server);
      assertThrows(TidelockException.class, () -> client.redeem("4-ticket", LONG));
      client.acquire("other", LONG).close();
      isRetry.set(true);
      try (Lease lease = client.redeem("4-ticket", LONG)) {
        assertEquals(5, lease.token());
      }
    } finally {
      server.stop(0);
    }
  }

  @Test
  public void aRetryPollsItsTicketThoughItsFirstResultIsForgotten() throws Exception {
    AtomicBoolean isRetry = new AtomicBoolean();
    HttpServer server = serve(body -> {
      if (body.contains("ticket")) {
        return isRetry.get() ? grant(5) : failure("full", "unknown");
      }
      return isRetry.get() ? failure("gone", "not_executed")
                           : Gateway.JSON.toJson(Map.of("ticket", "4-t"));
    });
    try {
      Client client = clientOf(server);
      assertThrows(TidelockException.class, () -> client.adopt("3-saved"));
      isRetry.set(true);
      try (Lease lease = client.adopt("3-saved")) {
        assertEquals(5, lease.token());
      }
    } finally {
      server.stop(0);
    }
  }
}
