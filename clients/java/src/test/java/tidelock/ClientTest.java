package tidelock;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.Assert.assertEquals;
import static org.junit.Assert.assertFalse;
import static org.junit.Assert.assertThrows;
import static org.junit.Assert.assertTrue;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.junit.After;
import org.junit.Before;
import org.junit.Test;
import org.junit.function.ThrowingRunnable;

/** Runs against the cluster, gateways and HAProxy of tests/clients/with_cluster.cc. */
public final class ClientTest {
  static final URI URL = URI.create(System.getenv("TIDELOCK_GATEWAY"));
  static final Path KEY = Path.of(System.getenv("TIDELOCK_CONFIG")).resolveSibling("client.key");
  static final Terms LONG = Terms.ofTtl(Duration.ofSeconds(100));

  private final HttpClient http = HttpClient.newHttpClient();
  private final AtomicInteger answersToLose = new AtomicInteger();
  /** By operation, the codes with which the relay itself refuses the next requests. */
  private final Map<String, Queue<String>> refusals = new ConcurrentHashMap<>();
  private final Set<String> keysSeen = ConcurrentHashMap.newKeySet();
  private volatile boolean tokensGoBack;
  private volatile boolean grantsComeLate;
  private volatile boolean adoptersAskSoon;
  private volatile String lastBearer;
  private List<String> passed;
  private HttpServer relay;
  private Client client;
  private Client relayed;

  @Before
  public void connect() throws IOException {
    relay = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    relay.createContext("/", this::serve);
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

  /** The code "pass" lets one request through, and any copies that have its idempotency key. */
  private void refuse(String operation, String... codes) {
    refusals.put("/v1/" + operation, new ConcurrentLinkedQueue<>(List.of(codes)));
  }

  private void serve(HttpExchange exchange) throws IOException {
    List<String> keys = exchange.getRequestHeaders().get("Idempotency-Key");
    keysSeen.addAll(keys == null ? List.of() : keys);
    lastBearer = exchange.getRequestHeaders().getFirst("Authorization");
    Queue<String> codes = refusals.get(exchange.getRequestURI().getPath());
    String code = codes == null ? null : nextCode(codes, keys);
    if (code == null || code.equals("pass")) {
      forward(exchange);
      return;
    }
    String outcome = keys == null ? "not_executed" : "unknown";
    try (exchange) {
      exchange.sendResponseHeaders(410, 0);
      exchange.getResponseBody().write(
          Gateway.JSON.toJson(Map.of("code", code, "outcome", outcome, "error", code))
              .getBytes(UTF_8));
    }
  }

  private synchronized String nextCode(Queue<String> codes, List<String> keys) {
    String code = keys != null && keys.equals(passed) ? "pass" : codes.poll();
    if ("pass".equals(code)) {
      passed = keys;
    }
    return code;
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
      if (adoptersAskSoon) {
        body = body.replaceFirst("\"retry_after_ms\":\\d+", "\"retry_after_ms\":200");
      }
      if (grantsComeLate) {
        body = body.replaceFirst("\"safe_for_ms\":\\d+", "\"safe_for_ms\":0");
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
  public void afterAStaleGrantAClientBelievesNoOther() throws Exception {
    relayed.acquire("java/forgotten", LONG).release();
    tokensGoBack = true;
    assertEquals("stale_grant", codeOf(() -> relayed.acquire("java/forgotten", LONG)));
    tokensGoBack = false;
    assertEquals("stale_grant", codeOf(() -> relayed.acquire("java/forgotten", LONG)));
  }

  @Test
  public void aStaleGrantThatAGatewayFoundIsRememberedToo() {
    refuse("acquire", "stale_grant");
    assertEquals("stale_grant", codeOf(() -> relayed.acquire("java/reported", LONG)));
    assertEquals("stale_grant", codeOf(() -> relayed.acquire("java/reported", LONG)));
  }

  @Test
  public void aRefusalDoesNotHideARenewalThatRan() throws Exception {
    Lease lease = relayed.acquire("java/renewed", LONG.withoutRenewal());
    refuse("renew", "pass", "revoked", "revoked");
    answersToLose.set(1);
    assertTrue(assertThrows(TidelockException.class, lease::renew).outcomeUnknown());
    assertFalse(assertThrows(TidelockException.class, lease::renew).outcomeUnknown());
  }

  @Test
  public void aWaitGoesOnWithNewKeysWhileTheClusterRefusesThem() throws Exception {
    refuse("acquire", "unavailable", "idempotency_key_too_old", "idempotency_key_too_old");
    relayed.acquire("java/restored", LONG.waiting(Duration.ofMinutes(1))).release();
    assertEquals(3, keysSeen.size());
  }

  @Test
  public void aPreemptionTakesANewKeyOnlyIfItCannotHaveRun() throws Exception {
    refuse("preempt", "idempotency_key_too_old", "unavailable", "idempotency_key_too_old");
    assertTrue(assertThrows(TidelockException.class, () -> relayed.preempt("java/once", LONG))
                   .outcomeUnknown());
    assertEquals(2, keysSeen.size());
  }

  @Test(timeout = 60_000)
  public void aLateAcquireIsReleasedButALateAdoptionOrRedemptionIsNot() throws Exception {
    Lease old = client.acquire("java/late/adopted", LONG);
    old.handOff();
    String ticket = client.acquire("java/late/redeemed", LONG).transfer();
    grantsComeLate = true;
    assertEquals("too_late", codeOf(() -> relayed.adopt(old.handle())));
    assertEquals("too_late", codeOf(() -> relayed.redeem(ticket, LONG)));
    assertEquals("too_late", codeOf(() -> relayed.acquire("java/late/acquired", LONG)));
    while (client.get("java/late/acquired").holderCount() > 0) {
      Thread.sleep(10);
    }
    assertEquals(2, client.list("java/late/").size());
  }

  @Test(timeout = 60_000)
  public void aWaitWhoseGrantCameTooLateJoinsTheLineAgain() throws Exception {
    grantsComeLate = true;
    var wait = new FutureTask<>(
        () -> relayed.acquire("java/late-turn", LONG.waiting(Duration.ofMinutes(1))));
    try (Watch watch = client.watch("java/late-turn")) {
      new Thread(wait).start();
      long late = watch.next().token();
      assertEquals(late, watch.next().token()); // It was given back.
      grantsComeLate = false;
      try (Lease lease = wait.get()) {
        assertTrue(lease.safe() && lease.token() > late);
      }
    }
  }

  @Test(timeout = 60_000)
  public void aWaitWhosePlaceEndsJoinsTheLineAgain() throws Exception {
    Lease first = client.acquire("java/again", LONG);
    FutureTask<Lease> second =
        new FutureTask<>(() -> client.acquire("java/again", LONG.waiting(Duration.ofMinutes(1))));
    new Thread(second).start();
    while (client.get("java/again").waiterCount() == 0) {
      Thread.sleep(10);
    }
    assertEquals(0, tidelock("revoke", "java/again", "--waiters"));
    first.release();
    second.get().release();
  }

  @Test(timeout = 60_000)
  public void anAdopterKeepsItsTicketThroughAnOutage() throws Exception {
    Client hasty = new Client(relayUrl(), KEY, HttpClient.newBuilder(), Duration.ofSeconds(3));
    Lease old = client.acquire("java/ticket", Terms.ofTtl(Duration.ofSeconds(12)));
    // This many attempts take 3 to 7 s. Lease time runs meanwhile, so the ticket must outlive them.
    adoptersAskSoon = true;
    refuse("adopt",
        ("pass"
            + " unavailable".repeat(18))
            .split(" "));
    try (Lease adopted = hasty.adopt(old.handle())) {
      assertTrue(client.validate("java/ticket", adopted.token()));
    }
  }

  @Test(timeout = 60_000)
  public void aPreemptorWhosePlaceEndsGoesOnWaiting() throws Exception {
    Lease victim = client.acquire("java/cleared", LONG);
    FutureTask<Lease> preemptor = new FutureTask<>(() -> client.preempt("java/cleared", LONG));
    new Thread(preemptor).start();
    while (!client.get("java/cleared").holders().get(0).revoked()) {
      Thread.sleep(10);
    }
    assertEquals(0, tidelock("revoke", "java/cleared", "--waiters"));
    victim.release();
    preemptor.get().release();
  }

  @Test
  public void nothingUndoesAHandOff() throws Exception {
    Lease old = client.acquire("java/kept", LONG);
    old.handOff();
    old.release();
    assertEquals("invalid", codeOf(old::transfer));
    try (Lease adopted = client.adopt(old.handle())) {
      assertEquals(old.token(), adopted.token());
    }
  }

  @Test
  public void theHandleThatIsGivenOutCannotRelease() throws Exception {
    try (Lease lease = client.acquire("java/saved", LONG)) {
      assertEquals(2, tidelock("release", lease.handle()));
      assertTrue(client.validate("java/saved", lease.token()));
    }
  }

  @Test(timeout = 60_000)
  public void aClientMovesToANewKeyBeforeTheOldOneIsRefused() throws Exception {
    Path file = KEY.resolveSibling("java-rotated.key");
    assertEquals(0, tidelock("add-principal", "java-rotated", file.toString(), "--hold", "java/"));
    Client rotated = new Client(relayUrl(), file);
    assertEquals(0, tidelock("rotate-principal", "java-rotated", file.toString()));
    do {
      rotated.acquire("java/rotated", LONG).release();
    } while (!lastBearer.equals("Bearer " + KeyFile.read(file)));
  }

  private static int tidelock(String... words) throws Exception {
    ProcessBuilder command = new ProcessBuilder(words).inheritIO();
    command.command().add(0, System.getenv("TIDELOCK_PROGRAM"));
    return command.start().waitFor();
  }

  @Test
  public void aClientHoldsALeaseOverTls() throws Exception {
    KeyStore trusted = KeyStore.getInstance(KeyStore.getDefaultType());
    trusted.load(null);
    try (InputStream pem = Files.newInputStream(KEY.resolveSibling("gateways.pem"))) {
      trusted.setCertificateEntry(
          "authority", CertificateFactory.getInstance("X.509").generateCertificate(pem));
    }
    TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(trusted);
    SSLContext tls = SSLContext.getInstance("TLS");
    tls.init(null, trust.getTrustManagers(), null);
    Client secure = new Client(URI.create(System.getenv("TIDELOCK_TLS_GATEWAY")), KEY,
        HttpClient.newBuilder().sslContext(tls), Duration.ofSeconds(10));
    try (Watch watch = secure.watch("java/tls"); Lease lease = secure.acquire("java/tls", LONG)) {
      assertEquals(lease.token(), watch.next().token());
    }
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
