package tidelock;

import static org.junit.Assert.assertEquals;
import static org.junit.Assert.assertThrows;
import static org.junit.Assume.assumeTrue;
import static tidelock.ClientTest.KEY;
import static tidelock.ClientTest.LONG;
import static tidelock.ClientTest.URL;

import java.net.URI;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.locks.LockSupport;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import javax.net.ssl.X509TrustManager;
import org.junit.Rule;
import org.junit.Test;
import org.junit.rules.TemporaryFolder;
import org.junit.rules.Timeout;

/** What a client keeps through trouble, and what it lets go. It uses the cluster of ClientTest. */
public final class KeepingTest {
  static final String PROGRAM = System.getenv("TIDELOCK_PROGRAM");

  @Rule public final Timeout timeout = Timeout.seconds(120);
  @Rule public final TemporaryFolder folder = new TemporaryFolder();

  static void run(String... words) throws Exception {
    assertEquals(0, new ProcessBuilder(words).inheritIO().start().waitFor());
  }

  /** Makes a hundred handshakes take as long as thousands do. */
  private static final class SlowTrust implements X509TrustManager {
    @Override
    public void checkServerTrusted(X509Certificate[] chain, String type) {
      LockSupport.parkNanos(Duration.ofMillis(300).toNanos());
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String type) {}

    @Override
    public X509Certificate[] getAcceptedIssuers() {
      return new X509Certificate[0];
    }
  }

  @Test
  public void theHandshakesOfWaitsDelayNoRenewal() throws Exception {
    SSLContext tls = SSLContext.getInstance("TLS");
    tls.init(null, new TrustManager[] {new SlowTrust()}, null);
    Client client = new Client(URI.create(System.getenv("TIDELOCK_TLS_GATEWAY")), KEY,
        HttpClient.newBuilder().sslContext(tls), Duration.ofSeconds(30));
    client.get("keeping/crowded");
    ExecutorService waiters = Executors.newCachedThreadPool();
    try (Lease lease = client.acquire("keeping/crowded", Terms.ofTtl(Duration.ofSeconds(10)))) {
      for (int i = 0; i < 100; i++) {
        waiters.submit(
            () -> client.acquire("keeping/crowded", LONG.waiting(Duration.ofMinutes(1))));
      }
      SilenceTest.awaitRenewalWhileSafe(lease);
    } finally {
      waiters.shutdownNow();
    }
  }

  @Test
  public void callsGoOnWhileLookupsFailOrHang() throws Exception {
    Path hosts = folder.newFile().toPath();
    run("java", "-Djdk.net.hosts.file=" + hosts, "-Dsun.net.inetaddr.ttl=0",
        "-Dsun.net.inetaddr.negative.ttl=0", "tidelock.Nameless", hosts.toString());
  }

  /** A known issue, expected to fail: see journal/bugs/java-needed-every-lookup.md. */
  @Test
  public void callsGoOnWhileLookupsFailThoughABalancerRoutesByHost() throws Exception {
    Path hosts = folder.newFile().toPath();
    int status = new ProcessBuilder("java", "-Djdk.net.hosts.file=" + hosts,
        "-Dsun.net.inetaddr.ttl=0", "tidelock.RoutedByHost", hosts.toString())
                     .inheritIO()
                     .start()
                     .waitFor();
    assumeTrue(
        "failed as expected: the renewal needed a lookup", status != RoutedByHost.NOT_RENEWED);
    assertEquals(0, status);
  }

  @Test
  public void aWatchOutlivesTheKeyThatOpenedIt() throws Exception {
    Path file = folder.getRoot().toPath().resolve("watcher.key");
    run(PROGRAM, "add-principal", "java-watcher", file.toString(), "--hold", "keeping/",
        "--timeout", "60s");
    Client client = new Client(URL, file);
    Client stale = new Client(URL, Files.copy(file, file.resolveSibling("stale.key")));
    try (Watch watch = client.watch("keeping/watched");
         Watch refused = stale.watch("keeping/watched")) {
      FutureTask<Watch.Change> next = new FutureTask<>(watch::next);
      new Thread(next).start();
      run(PROGRAM, "rotate-principal", "java-watcher", file.toString(), "--grace", "2s",
          "--timeout", "60s");
      assertEquals("unauthenticated", assertThrows(TidelockException.class, refused::next).code());
      Thread.sleep(1000); // The other stream may have another thread of the gateway.
      try (Lease lease = client.acquire("keeping/watched", LONG)) {
        assertEquals(lease.token(), next.get().token());
      }
    }
  }

  @Test
  public void aLeaseWhoseHandOffWasRefusedAsRevokedIsReleased() throws Exception {
    Client client = new Client(URL, KEY);
    try (Lease lease = client.acquire("keeping/revoked", LONG)) {
      client.revoke("keeping/revoked");
      assertEquals("revoked", assertThrows(TidelockException.class, lease::handOff).code());
    }
    assertEquals(0, client.get("keeping/revoked").holderCount());
  }

  @Test
  public void aLeaseWhoseHandOffWasUnknownAndThenRevokedIsReleased() throws Exception {
    try (Wire wire = new Wire(URL)) {
      Client client = new Client(wire.url(), KEY, HttpClient.newBuilder(), Duration.ofSeconds(4));
      try (Lease lease = client.acquire("keeping/unknown", LONG)) {
        client.revoke("keeping/unknown");
        wire.routedHost = "nowhere";
        assertEquals(true, assertThrows(TidelockException.class, lease::handOff).outcomeUnknown());
        wire.routedHost = "";
        assertEquals("revoked", assertThrows(TidelockException.class, lease::handOff).code());
      }
      assertEquals(0, client.get("keeping/unknown").holderCount());
    }
  }

  @Test
  public void aLeaseWhoseTransferFailedCanBeReleased() throws Exception {
    try (Wire wire = new Wire(URL)) {
      Client client = new Client(wire.url(), KEY, HttpClient.newBuilder(), Duration.ofSeconds(4));
      Lease lease = client.acquire("keeping/untransferred", LONG);
      wire.losesTransfers = true;
      assertThrows(TidelockException.class, lease::transfer);
      lease.release();
      assertEquals(0, client.get("keeping/untransferred").holderCount());
    }
  }
}
