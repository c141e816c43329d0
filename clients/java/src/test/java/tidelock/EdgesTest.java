package tidelock;

import static org.junit.Assert.assertEquals;
import static org.junit.Assert.assertThrows;
import static org.junit.Assert.assertTrue;
import static tidelock.ClientTest.KEY;
import static tidelock.ClientTest.LONG;
import static tidelock.ClientTest.URL;

import java.net.http.HttpClient;
import java.nio.file.Path;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import org.junit.Rule;
import org.junit.Test;
import org.junit.function.ThrowingRunnable;
import org.junit.rules.TemporaryFolder;
import org.junit.rules.Timeout;

/** Where Java does as the native libraries do. It uses the cluster of ClientTest. */
public final class EdgesTest {
  private static final Duration FOREVER = ChronoUnit.FOREVER.getDuration();

  @Rule public final Timeout timeout = Timeout.seconds(90);
  @Rule public final TemporaryFolder folder = new TemporaryFolder();

  private static void interrupted(ThrowingRunnable call) {
    Thread.currentThread().interrupt();
    assertThrows(InterruptedException.class, call);
  }

  @Test
  public void everyAddressOfANameIsTried() throws Exception {
    Path hosts = folder.newFile().toPath();
    KeepingTest.run(
        "java", "-Djdk.net.hosts.file=" + hosts, "tidelock.SeveralAddresses", hosts.toString());
  }

  @Test
  public void anInterruptedThreadAsksForNothing() throws Exception {
    Client client = new Client(URL, KEY);
    for (int i = 0; i < 200; i++) {
      String name = "edges/unasked/" + i;
      interrupted(() -> client.acquire(name, LONG));
    }
    assertEquals(List.of(), client.list("edges/unasked/"));
  }

  @Test
  public void aGrantThatIsOnItsWayToAnInterruptedThreadIsGivenBack() throws Exception {
    try (Wire wire = new Wire(URL)) {
      Client rival = new Client(URL, KEY);
      Client slow = new Client(wire.url(), KEY, HttpClient.newBuilder(), FOREVER);
      wire.answerDelayMs = 3000;
      Thread caller = new Thread(new FutureTask<>(() -> {
        slow.acquire("edges/late", LONG).close(); // If the interrupt comes too late.
        return null;
      }));
      caller.start();
      while (caller.isAlive() && rival.get("edges/late").holderCount() == 0) {
        Thread.sleep(10);
      }
      caller.interrupt();
      rival.acquire("edges/late", LONG.waiting(Duration.ofSeconds(30))).close();
    }
  }

  @Test
  public void aWaitThatIsInterruptedAfterItsGrantGivesTheNameBack() throws Exception {
    try (Wire wire = new Wire(URL)) {
      Client rival = new Client(URL, KEY);
      Lease first = rival.acquire("edges/turn", LONG);
      Client slow = new Client(wire.url(), KEY, HttpClient.newBuilder(), FOREVER);
      wire.answerDelayMs = 3000;
      Thread caller = new Thread(new FutureTask<>(() -> {
        slow.acquire("edges/turn", LONG.waiting(FOREVER)).close(); // If the interrupt is too late.
        return null;
      }));
      caller.start();
      while (rival.get("edges/turn").waiterCount() == 0) {
        Thread.sleep(10);
      }
      first.release();
      while (caller.isAlive() && rival.get("edges/turn").holderCount() == 0) {
        Thread.sleep(10);
      }
      caller.interrupt();
      rival.acquire("edges/turn", LONG.waiting(Duration.ofSeconds(30))).close();
    }
  }

  @Test
  public void aPreemptionThatIsInterruptedInItsFirstRenewalGivesTheNameBack() throws Exception {
    try (Wire wire = new Wire(URL)) {
      Client slow = new Client(wire.url(), KEY, HttpClient.newBuilder(), FOREVER);
      wire.answerDelayMs = 2100; // So the grant has under half of its TTL left, and is renewed.
      wire.renewalsToSilence.set(Integer.MAX_VALUE);
      Thread caller = new Thread(new FutureTask<>(
          () -> slow.preempt("edges/preempted", Terms.ofTtl(Duration.ofSeconds(4)))));
      CountDownLatch released = new CountDownLatch(1);
      wire.onRequest = text -> {
        if (text.startsWith("POST /v1/renew")) {
          caller.interrupt();
        } else if (text.startsWith("POST /v1/release")) {
          released.countDown();
        }
      };
      caller.start();
      released.await();
    }
  }

  @Test
  public void manyLeasesShareRequestsButNotAFate() throws Exception {
    try (Wire wire = new Wire(URL)) {
      Client client = new Client(wire.url(), KEY);
      List<Lease> leases = new ArrayList<>();
      for (int i = 0; i < 300; i++) {
        leases.add(client.acquire("edges/many/" + i, Terms.ofTtl(Duration.ofSeconds(9))));
      }
      client.revoke("edges/many/7");
      Lease revoked = leases.remove(7);
      revoked.inDoubt().get();
      assertTrue("the doubt came from the answer, and not from the clock",
          revoked.safeFor().toMillis() > 9000 / 4 + 100);
      while (revoked.safe()) {
        Thread.sleep(10);
      }
      SilenceTest.awaitRenewalWhileSafe(leases.get(298));
      assertTrue(leases.stream().allMatch(Lease::safe));
      assertEquals(299,
          client.list("edges/many/").stream().filter(name -> !name.name().endsWith("/7")).count());
      assertTrue(wire.keepAlives + " and " + wire.singleRenewals,
          wire.keepAlives.get() + wire.singleRenewals.get() < 150); // One each would be 900.
      leases.forEach(Lease::close);
    }
  }

  @Test
  public void anInterruptedThreadStillReleases() throws Exception {
    Client client = new Client(URL, KEY);
    interrupted(client.acquire("edges/released", LONG)::release);
    client.acquire("edges/released", LONG.waiting(Duration.ofSeconds(30))).close();
  }

  @Test
  public void anInterruptedThreadStillHandsOff() throws Exception {
    Client client = new Client(URL, KEY);
    Lease lease = client.acquire("edges/handed", LONG);
    interrupted(lease::handOff);
    assertThrows(TidelockException.class, () -> {
      while (true) {
        lease.renew();
      }
    });
    try (Lease adopted = client.adopt(lease.handle())) {
      assertEquals(lease.token(), adopted.token());
    }
  }

  @Test
  public void aWaitAndTheRetriesMayBeEndless() throws Exception {
    Client client = new Client(URL, KEY, HttpClient.newBuilder(), FOREVER);
    Lease held = client.acquire("edges/endless", LONG.waiting(Duration.ofMillis(Long.MAX_VALUE)));
    FutureTask<Lease> next =
        new FutureTask<>(() -> client.acquire("edges/endless", LONG.waiting(FOREVER)));
    new Thread(next).start();
    while (!next.isDone() && client.get("edges/endless").waiterCount() == 0) {
      Thread.sleep(10);
    }
    held.release();
    next.get().release();
  }

  @Test
  public void anEndlessTtlIsRefusedAsInvalid() throws Exception {
    Client client = new Client(URL, KEY);
    ThrowingRunnable call = () -> client.acquire("edges/eternal", Terms.ofTtl(FOREVER));
    assertEquals("invalid", assertThrows(TidelockException.class, call).code());
  }
}
