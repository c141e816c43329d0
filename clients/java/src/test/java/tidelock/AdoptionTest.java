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
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.Rule;
import org.junit.Test;
import org.junit.rules.Timeout;

/** An adoption or a redemption ends halfway. It runs against the cluster of ClientTest. */
public final class AdoptionTest {
  @Rule public final Timeout timeout = Timeout.seconds(60);

  private static FutureTask<Lease> beginAdopting(Client client, String name, Lease old)
      throws Exception {
    FutureTask<Lease> adoption = new FutureTask<>(() -> client.adopt(old.handle()));
    new Thread(adoption).start();
    while (client.validate(name, old.token())) {
      Thread.sleep(10);
    }
    return adoption;
  }

  @Test
  public void aRetryGoesOnUnderANewCondition() throws Exception {
    Client client = new Client(URL, KEY);
    Lease old = client.acquire("adoption/terms", Terms.ofTtl(Duration.ofSeconds(6)));
    Lease term = client.acquire("adoption/term", LONG);
    FutureTask<Lease> first = beginAdopting(
        client.ifHeld(new Condition("adoption/term", term.token())), "adoption/terms", old);
    term.release();
    Throwable failure = assertThrows(ExecutionException.class, first::get).getCause();
    assertEquals("condition_failed", ((TidelockException) failure).code());
    try (Lease next = client.acquire("adoption/term", LONG);
         Lease lease =
             client.ifHeld(new Condition("adoption/term", next.token())).adopt(old.handle())) {
      assertTrue(lease.token() > old.token());
    }
  }

  /**
   * Passes requests on to the gateway. It loses those with no condition, or their answers until a
   * retry comes.
   */
  private static HttpServer loseARedemption(boolean arrives) throws Exception {
    AtomicBoolean isRetry = new AtomicBoolean();
    HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getByName("127.0.0.1"), 0), 0);
    server.createContext("/", exchange -> {
      String sent = new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8);
      var request = HttpRequest.newBuilder(URL.resolve(exchange.getRequestURI()))
                        .POST(BodyPublishers.ofString(sent));
      for (String header : List.of("Authorization", "Content-Type", "Idempotency-Key")) {
        exchange.getRequestHeaders()
            .getOrDefault(header, List.of())
            .forEach(value -> request.header(header, value));
      }
      isRetry.compareAndSet(false, sent.contains("if_held"));
      boolean loses = arrives ? !isRetry.get() : !sent.contains("if_held");
      int status = 410;
      String body = Gateway.JSON.toJson(Map.of("code", "lost", "outcome", "unknown", "error", ""));
      if (arrives || !loses) {
        var answer = http.sendAsync(request.build(), BodyHandlers.ofString()).join();
        status = loses ? status : answer.statusCode();
        body = loses ? body : answer.body();
      }
      exchange.sendResponseHeaders(status, 0);
      exchange.getResponseBody().write(body.getBytes(StandardCharsets.UTF_8));
      exchange.close();
    });
    server.start();
    return server;
  }

  private static void retryUnderAnotherCondition(String name, boolean arrives) throws Exception {
    Client direct = new Client(URL, KEY);
    String ticket = direct.acquire(name, LONG).transfer();
    HttpServer server = loseARedemption(arrives);
    try (Lease term = direct.acquire(name + "/term", LONG)) {
      Client client =
          new Client(URI.create("http://127.0.0.1:" + server.getAddress().getPort()), KEY);
      assertThrows(TidelockException.class, () -> client.redeem(ticket, LONG));
      if (!arrives) {
        Client deposed = client.ifHeld(new Condition(name + "/term", term.token() - 1));
        assertEquals("condition_failed",
            assertThrows(TidelockException.class, () -> deposed.redeem(ticket, LONG)).code());
      }
      Client leader = client.ifHeld(new Condition(name + "/term", term.token()));
      try (Lease lease = leader.redeem(ticket, LONG)) {
        assertTrue(direct.validate(name, lease.token()));
      }
    } finally {
      server.stop(0);
    }
  }

  @Test
  public void aStepThatNeverArrivedRunsOnlyUnderItsRetrysCondition() throws Exception {
    retryUnderAnotherCondition("adoption/unsent", false);
  }

  @Test
  public void aStepThatHasRunIsRecalledUnderAnotherCondition() throws Exception {
    retryUnderAnotherCondition("adoption/unanswered", true);
  }

  @Test
  public void anInterruptProlongsTheTicket() throws Exception {
    Client client = new Client(URL, KEY);
    String name = "adoption/interrupted";
    FutureTask<Lease> adoption = beginAdopting(client, name, client.acquire(name, LONG));
    Thread.sleep(3000);
    long before = client.get(name).holders().get(0).remainingMs();
    adoption.cancel(true);
    for (long now = before; now <= before; Thread.sleep(10)) { // Only a poll raises it.
      before = now;
      now = client.get(name).holders().get(0).remainingMs();
    }
  }
}
