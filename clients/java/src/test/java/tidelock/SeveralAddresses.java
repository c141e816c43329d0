package tidelock;

import static org.junit.Assert.assertThrows;
import static org.junit.Assert.assertTrue;

import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** A holder whose gateways share a name, and fail one by one. EdgesTest starts its JVM. */
final class SeveralAddresses {
  public static void main(String[] arguments) throws Exception {
    Files.writeString(Path.of(arguments[0]),
        "127.0.0.1 gateways.test\n127.0.0.2 gateways.test\n127.0.0.3 gateways.test\n"
            + "127.0.0.4 gateways.test\n");
    int port;
    try (ServerSocket free = new ServerSocket(0)) {
      port = free.getLocalPort();
    }
    URI url = URI.create("http://gateways.test:" + port);
    Client hasty = new Client(url, ClientTest.KEY, HttpClient.newBuilder(), Duration.ofSeconds(2));
    String error = assertThrows(TidelockException.class, () -> hasty.get("x")).getMessage();
    assertTrue(error, error.contains("127.0.0.1: "));

    List<Process> gateways = new ArrayList<>();
    try {
      for (int host = 2; host <= 4; host++) { // The first address never has one.
        gateways.add(new ProcessBuilder(
            KeepingTest.PROGRAM, "gateway", "--threads=1", "--listen=127.0.0." + host + ":" + port)
                         .inheritIO()
                         .start());
      }
      Client client =
          new Client(url, ClientTest.KEY, HttpClient.newBuilder(), Duration.ofSeconds(20));
      for (int host = 2; host <= 4; host++) {
        new Client(URI.create("http://127.0.0." + host + ":" + port), ClientTest.KEY).get("x");
      }
      try (Lease lease = client.acquire("edges/addresses", Terms.ofTtl(Duration.ofSeconds(10)))) {
        gateways.get(0).destroy();
        KeepingTest.run("kill", "-STOP", Long.toString(gateways.get(1).pid()));
        SilenceTest.awaitRenewalWhileSafe(lease);
        assertTrue(client.validate("edges/addresses", lease.token()));
        KeepingTest.run("kill", "-CONT", Long.toString(gateways.get(1).pid()));
        gateways.get(2).destroyForcibly();
        SilenceTest.awaitRenewalWhileSafe(lease);
      }
    } finally {
      gateways.forEach(Process::destroyForcibly);
    }
  }
}
