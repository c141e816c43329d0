package tidelock;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.Assert.assertEquals;
import static org.junit.Assert.assertFalse;
import static org.junit.Assert.assertThrows;
import static org.junit.Assert.assertTrue;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.After;
import org.junit.Before;
import org.junit.Test;
import org.junit.function.ThrowingRunnable;

/** Runs against the cluster, gateways and HAProxy of tests/clients/with_cluster.cc. */
public final class ClientTest {
  private static final URI URL = URI.create(System.getenv("TIDELOCK_GATEWAY"));
  private static final Path KEY =
      Path.of(System.getenv("TIDELOCK_CONFIG")).resolveSibling("client.key");
  private static final Terms LONG = Terms.ofTtl(Duration.ofSeconds(100));

  private final HttpClient http = HttpClient.newHttpClient();
  private final AtomicInteger answersToLose = new AtomicInteger();
  private volatile boolean tokensGoBack;
  private HttpServer relay;
  private Client client;
  private Client relayed;

  @Before
  public void connect() throws IOException {
    relay = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    relay.createContext("/", this::forward);
    relay.setExecutor(Executors.newCachedThreadPool());
    relay.start();
    client = new Client(URL, KEY);
    relayed = new Client(relayUrl(), KEY);
  }

  @After
  public void stop() {
    relay.stop(0);
  }

  private URI relayUrl() {
    return URI.create("http://127.0.0.1:" + relay.getAddress().getPort());
  }

  private void forward(HttpExchange exchange) throws IOException {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URL.resolve(exchange.getRequestURI()))
            .POST(HttpRequest.BodyPublishers.ofByteArray(exchange.getRequestBody().readAllBytes()));
    for (String name : new String[] {"Authorization", "Idempotency-Key"}) {
      if (exchange.getRequestHeaders().containsKey(name)) {
        request.header(name, exchange.getRequestHeaders().getFirst(name));
      }
    }
    try (exchange) {
      HttpResponse<byte[]> response =
          http.send(request.build(), HttpResponse.BodyHandlers.ofByteArray());
      if (answersToLose.getAndUpdate(left -> Math.max(left - 1, 0)) > 0) {
        Thread.sleep(500);
        return;
      }
      String body = new String(response.body(), UTF_8);
      if (tokensGoBack) {
        body = body.replaceFirst("\"token\":\"\\d+", "\"token\":\"1");
      }
      exchange.sendResponseHeaders(response.statusCode(), 0);
      exchange.getResponseBody().write(body.getBytes(UTF_8));
    } catch (InterruptedException stopped) {
      throw new IOException(stopped);
    }
  }

  @Test
  public void aLeaseRenewsItselfUntilItIsClosed() throws Exception {
    Lease lease = client.acquire("java/a+b&c", Terms.ofTtl(Duration.ofSeconds(3)).withValue("é"));
    try (lease) {
      Thread.sleep(3500);
      assertTrue(lease.safe());
      assertTrue(client.validate("java/a+b&c", lease.token()));
      assertEquals("é", client.list("java/a+").get(0).holders().get(0).value());
    }
    assertFalse(lease.safe());
    assertEquals(0, client.get("java/a+b&c").holderCount());
  }

  @Test
  public void twoThreadsOfOneClientTakeTurns() throws Exception {
    Lease first = client.acquire("java/turns", LONG);
    TidelockException busy =
        assertThrows(TidelockException.class, () -> client.acquire("java/turns", LONG));
    assertEquals("busy", busy.code());
    assertFalse(busy.outcomeUnknown());
    FutureTask<Lease> second =
        new FutureTask<>(() -> client.acquire("java/turns", LONG.waiting(Duration.ofMinutes(1))));
    new Thread(second).start();
    while (client.get("java/turns").waiterCount() == 0) {
      Thread.sleep(10);
    }
    first.release();
    assertTrue(second.get().token() > first.token());
  }

  @Test
  public void aLostGrantIsRecoveredAndCountsFromTheFirstSend() throws Exception {
    answersToLose.set(2);
    Lease lease = relayed.acquire("java/lost", LONG.sharedAmong(5).withoutRenewal());
    assertTrue(lease.safeFor().toMillis() <= 98_999 * 9 / 10 - 1000);
    assertEquals(1, client.get("java/lost").holderCount());
    lease.release();
  }

  @Test
  public void aGrantWhoseTokenWentBackIsGivenBack() throws Exception {
    relayed.acquire("java/stale", LONG).release();
    tokensGoBack = true;
    assertEquals("stale_grant",
        assertThrows(TidelockException.class, () -> relayed.acquire("java/stale", LONG)).code());
    assertEquals(0, client.get("java/stale").holderCount());
  }

  @Test
  public void aCallWithNoAnswerIsUnknown() throws Exception {
    answersToLose.set(Integer.MAX_VALUE);
    Client hasty = new Client(relayUrl(), KEY, HttpClient.newBuilder(), Duration.ofMillis(200));
    assertTrue(assertThrows(TidelockException.class, () -> hasty.acquire("java/unknown", LONG))
                   .outcomeUnknown());
  }

  @Test
  public void aLeaseWhoseRenewalsGetNoAnswerFallsInDoubtAndBecomesUnsafe() throws Exception {
    Lease lease = relayed.acquire("java/cut", Terms.ofTtl(Duration.ofSeconds(2)));
    answersToLose.set(Integer.MAX_VALUE);
    lease.inDoubt().get();
    Thread.sleep(2000);
    assertFalse(lease.safe());
  }

  @Test
  public void aRevokedLeaseIsInDoubtButSafeToItsDeadline() throws Exception {
    Lease lease = client.acquire("java/revoked", LONG);
    client.revoke("java/revoked");
    assertEquals("revoked", assertThrows(TidelockException.class, lease::renew).code());
    lease.inDoubt().get();
    assertTrue(lease.safe());
  }

  @Test
  public void aSuccessorAdoptsAHandedOffLeaseWithItsTokenAndValue() throws Exception {
    Lease old = client.acquire("java/restart", LONG);
    old.setValue("draining");
    client.acquire("java/later", LONG).release();
    old.handOff();
    assertFalse(old.safe());
    try (Lease adopted = client.adopt(old.handle() + "\n")) {
      assertTrue(adopted.safe());
      assertEquals(old.token(), adopted.token());
      assertEquals("draining", client.get("java/restart").holders().get(0).value());
      assertEquals("gone", codeOf(() -> client.adopt(old.handle())));
    }
  }

  @Test
  public void anAdoptionWithoutAHandOffOutwaitsTheOldHolder() throws Exception {
    Lease old = client.acquire("java/crash", Terms.ofTtl(Duration.ofSeconds(6)));
    answersToLose.set(1);
    try (Lease adopted = relayed.adopt(old.handle())) {
      assertFalse(old.safe());
      assertTrue(adopted.safe());
      assertTrue(adopted.token() > old.token());
      assertTrue(client.validate("java/crash", adopted.token()));
    }
  }

  @Test
  public void writesOnAConditionStopWithTheTerm() throws Exception {
    Lease term = client.acquire("java/term", LONG);
    Condition inTerm = new Condition("java/term", term.token());
    Client scheduler = client.ifHeld(inTerm);
    Lease machine = scheduler.acquire("java/machine", LONG);
    machine.setValue("job 1", inTerm);
    term.release();
    assertEquals("condition_failed", codeOf(() -> scheduler.acquire("java/another", LONG)));
    assertEquals("condition_failed", codeOf(() -> scheduler.preempt("java/machine", LONG)));
    assertEquals("condition_failed", codeOf(() -> scheduler.adopt(machine.handle())));
    assertEquals("condition_failed", codeOf(() -> scheduler.revoke("java/machine")));
    assertEquals("condition_failed", codeOf(() -> scheduler.cordon("java/machine", "")));
    assertEquals("condition_failed", codeOf(() -> machine.setValue("job 2", inTerm)));
    assertEquals("job 1", client.get("java/machine").holders().get(0).value());
    machine.renew();
    machine.release();
  }

  @Test(timeout = 60_000)
  public void aPreemptorIsGrantedTheNameWhenItsVictimReleasesIt() throws Exception {
    Lease victim = client.acquire("java/taken", LONG);
    assertEquals("busy", codeOf(() -> client.preempt("java/taken", victim.token() - 1, LONG)));
    FutureTask<Lease> preemptor =
        new FutureTask<>(() -> client.preempt("java/taken", victim.token(), LONG));
    new Thread(preemptor).start();
    while (!client.get("java/taken").holders().get(0).revoked()) {
      Thread.sleep(10);
    }
    assertFalse(preemptor.isDone());
    victim.release();
    assertTrue(preemptor.get().token() > victim.token());
    preemptor.get().release();
  }

  @Test
  public void aCordonedNameGetsNoHolder() throws Exception {
    client.cordon("java/drained", "bad fan");
    assertEquals("bad fan", client.get("java/drained").cordon());
    assertEquals("busy", codeOf(() -> client.acquire("java/drained", LONG)));
    client.uncordon("java/drained");
    client.acquire("java/drained", LONG).release();
  }

  private static String codeOf(ThrowingRunnable call) {
    return assertThrows(TidelockException.class, call).code();
  }

  @Test
  public void aWatchSeesATransferAndResumesWhereItStopped() throws Exception {
    Watch watch = client.watch("java/handed");
    Lease first = client.acquire("java/handed", LONG);
    Lease second = client.redeem(first.transfer(), LONG);
    assertFalse(first.safe());
    assertEquals(first.token(), watch.next().token());
    watch.close();
    assertEquals("transferred", watch.next().kind());
    assertEquals(second.token(), watch.next().token());
    watch.close();
    assertEquals("history_gone",
        assertThrows(TidelockException.class, client.watch("", Long.MAX_VALUE)::next).code());
  }

  @Test
  public void aDeadlinePassesInASuspensionAndWhenTheDateIsSetBack() {
    long minute = Duration.ofMinutes(1).toNanos();
    assertTrue(new Deadline(System.nanoTime() + minute, Instant.now().minusSeconds(1))
                   .left()
                   .isNegative());
    assertTrue(
        new Deadline(System.nanoTime() - 1, Instant.now().plusSeconds(60)).left().isNegative());
  }

  @Test(timeout = 60_000)
  public void aRefusedKeyFromAPipeIsNotReadAgain() throws Exception {
    String pipe = KEY.resolveSibling("pipe.key").toString();
    assertEquals(0, new ProcessBuilder("mkfifo", "-m", "600", pipe).start().waitFor());
    new ProcessBuilder("sh", "-c", "echo tidelock-principal-key-1:AQE >\"$0\"", pipe).start();
    Client refused = new Client(URL, Path.of(pipe));
    assertEquals(
        "unauthenticated", assertThrows(TidelockException.class, () -> refused.get("a")).code());
  }

  @Test
  public void theClusterKeyIsNeverSent() {
    assertThrows(IOException.class, () -> new Client(URL, KEY.resolveSibling("cluster.key")));
  }
}
