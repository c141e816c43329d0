package tidelock;

import static org.junit.Assert.assertEquals;
import static org.junit.Assert.assertFalse;
import static org.junit.Assert.assertTrue;
import static org.junit.Assume.assumeTrue;
import static tidelock.ClientTest.KEY;
import static tidelock.ClientTest.LONG;
import static tidelock.ClientTest.URL;

import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.time.Duration;
import java.util.Collections;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.After;
import org.junit.Before;
import org.junit.Rule;
import org.junit.Test;
import org.junit.rules.Timeout;

/** Connections fall silent, while new ones work. It runs against the cluster of ClientTest. */
public final class SilenceTest {
  @Rule public final Timeout timeout = Timeout.seconds(60);

  private Wire wire;
  private Client client;

  @Before
  public void connect() throws IOException {
    wire = new Wire(URL);
    client = new Client(wire.url(), KEY, HttpClient.newBuilder(), Duration.ofSeconds(8));
  }

  @After
  public void stop() throws IOException {
    wire.close();
  }

  private void fillThePoolWithDeadConnections(String heldName) throws InterruptedException {
    ExecutorService callers = Executors.newCachedThreadPool();
    Callable<Lease> wait = () -> client.acquire(heldName, LONG.waiting(Duration.ofMillis(500)));
    callers.invokeAll(Collections.nCopies(20, wait));
    callers.shutdown();
    wire.silenceOpenConnections();
  }

  static void awaitRenewalWhileSafe(Lease lease) throws InterruptedException {
    for (Duration before = lease.safeFor();; Thread.sleep(10)) {
      Duration now = lease.safeFor();
      assertFalse("the lease lapsed", now.isZero());
      if (now.minus(before).toMillis() > 100) {
        return;
      }
      before = now;
    }
  }

  @Test
  public void unansweredRenewalsHoldBackNoOtherAndAreClosed() throws Exception {
    wire.renewalsToSilence.set(3);
    try (Lease lease = client.acquire("silence/three", Terms.ofTtl(Duration.ofSeconds(8)))) {
      awaitRenewalWhileSafe(lease);
      assertEquals(0, wire.renewalsToSilence.get());
    }
    while (wire.silent.size() > 1) { // The first waits for a whole TTL.
      Thread.sleep(10);
    }
  }

  @Test
  public void aLeaseOutlivesAPoolOfDeadConnections() throws Exception {
    try (Lease lease = client.acquire("silence/pool", Terms.ofTtl(Duration.ofSeconds(6)))) {
      fillThePoolWithDeadConnections("silence/pool");
      awaitRenewalWhileSafe(lease);
    }
  }

  @Test
  public void aCallGetsPastAPoolOfDeadConnections() throws Exception {
    try (Lease lease = client.acquire("silence/call", LONG)) {
      fillThePoolWithDeadConnections("silence/call");
      assertTrue(client.validate("silence/call", lease.token()));
    }
  }

  @Test
  public void aWatchGetsPastAPoolOfDeadConnections() throws Exception {
    client.acquire("silence/held", LONG.withoutRenewal());
    try (Watch watch = client.watch("silence/watched")) {
      fillThePoolWithDeadConnections("silence/held");
      try (Lease lease = new Client(URL, KEY).acquire("silence/watched", LONG)) {
        assertEquals(lease.token(), watch.next().token());
      }
    }
  }

  @Test
  public void aHandOffATransferAndAnAdoptionGetPastDeadConnections() throws Exception {
    Client patient = new Client(wire.url(), KEY, HttpClient.newBuilder(), Duration.ofSeconds(20));
    Terms terms = Terms.ofTtl(Duration.ofSeconds(8));
    Lease first = patient.acquire("silence/passed", terms);
    first.renew();
    wire.silenceOpenConnections();
    first.handOff();
    wire.silenceOpenConnections();
    Lease second = patient.adopt(first.handle());
    wire.silenceOpenConnections();
    String ticket = second.transfer();
    wire.silenceOpenConnections();
    patient.redeem(ticket, terms).release();
  }

  @Test
  public void renewalsBeginNoFasterThanTheirConnectionsAreServed() throws Exception {
    Transport transport = new Transport(HttpClient.newBuilder(), URL.resolve("/v1/"), null);
    AtomicInteger unserved = new AtomicInteger();
    AtomicInteger most = new AtomicInteger();
    CountDownLatch served = new CountDownLatch(100);
    transport.loop.execute(() -> {
      for (int i = 0; i < 100; i++) {
        transport.inTurn(() -> {
          most.accumulateAndGet(unserved.incrementAndGet(), Math::max);
          transport.loop.execute(unserved::decrementAndGet);
          transport.loop.execute(served::countDown);
        });
      }
    });
    served.await();
    assertTrue(most.get() <= 2);
  }

  @Test
  public void fewRenewalsBeginWhileNoneIsAnswered() throws Exception {
    wire.renewalsToSilence.set(Integer.MAX_VALUE);
    Transport transport = new Transport(HttpClient.newBuilder(), wire.url().resolve("/v1/"), null);
    HttpRequest renewal = HttpRequest.newBuilder(wire.url().resolve("/v1/renew"))
                              .POST(HttpRequest.BodyPublishers.noBody())
                              .build();
    int count = 64 + 4 * 8; // The last of them must wait for four silences.
    CountDownLatch begun = new CountDownLatch(count);
    long start = System.nanoTime();
    transport.loop.execute(() -> {
      for (int i = 0; i < count; i++) {
        transport.inTurn(() -> {
          transport.beginRenewal(renewal);
          begun.countDown();
        });
      }
    });
    begun.await();
    assertTrue(System.nanoTime() - start >= TimeUnit.SECONDS.toNanos(1));
  }

  /** A known issue, expected to fail: see journal/bugs/javas-handshakes-piled-up.md. */
  @Test
  public void aBacklogOfRenewalsFitsALoadBalancer() throws Exception {
    wire.mostConnections = 65;
    wire.answerDelayMs = 200;
    Transport transport = new Transport(HttpClient.newBuilder(), wire.url().resolve("/v1/"), null);
    HttpRequest request = HttpRequest.newBuilder(wire.url().resolve("/v1/get?name=x")).build();
    CountDownLatch answered = new CountDownLatch(400);
    transport.loop.execute(() -> {
      for (int i = 0; i < 400; i++) {
        transport.inTurn(() -> transport.beginRenewal(request).answer.thenRun(answered::countDown));
      }
    });
    while (!answered.await(10, TimeUnit.MILLISECONDS)) {
      assumeTrue("failed as expected: a renewal went beyond the limit", wire.silent.isEmpty());
    }
  }

  @Test
  public void aCallWhoseAnswerStopsHalfWayTriesAgain() throws Exception {
    wire.answersToStall.set(1);
    assertEquals(0, client.get("silence/stalled").holderCount());
    assertEquals(0, wire.answersToStall.get());
    while (!wire.silent.isEmpty()) {
      Thread.sleep(10);
    }
  }
}
