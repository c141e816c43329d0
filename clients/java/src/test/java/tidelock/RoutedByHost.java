package tidelock;

import java.net.URI;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/**
 * As Nameless, behind a load balancer that routes by the Host header. KeepingTest starts its JVM.
 */
final class RoutedByHost {
  static final int NOT_RENEWED = 3;

  public static void main(String[] arguments) throws Exception {
    Path hosts = Files.writeString(Path.of(arguments[0]), "127.0.0.1 gateway.test\n");
    try (Wire balancer = new Wire(ClientTest.URL)) {
      balancer.routedHost = "gateway.test";
      Client client = new Client(URI.create("http://gateway.test:" + balancer.url().getPort()),
          ClientTest.KEY, HttpClient.newBuilder(), Duration.ofSeconds(8));
      Lease lease = client.acquire("keeping/routed", ClientTest.LONG);
      lease.renew();
      Files.writeString(hosts, "");
      try {
        lease.renew();
      } catch (TidelockException failure) {
        System.exit(NOT_RENEWED);
      }
    }
  }
}
