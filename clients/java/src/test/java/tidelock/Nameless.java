package tidelock;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static org.junit.Assert.assertTrue;
import static tidelock.KeepingTest.run;

import java.io.FileWriter;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.FutureTask;

/** A holder whose gateway's name stops resolving, and then moves. KeepingTest starts its JVM. */
final class Nameless {
  public static void main(String[] arguments) throws Exception {
    Path hosts = Files.writeString(Path.of(arguments[0]), "127.0.0.1 gateway.test\n");
    // The certificate has no address, so TLS must go on checking the name.
    run("openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes",
        "-out", hosts + ".pem", "-keyout", hosts + ".key", "-subj", "/CN=gateway", "-addext",
        "subjectAltName=DNS:gateway.test");
    run("keytool", "-importcert", "-noprompt", "-file", hosts + ".pem", "-keystore", hosts + ".p12",
        "-storepass", "secret");
    System.setProperty("javax.net.ssl.trustStore", hosts + ".p12");
    System.setProperty("javax.net.ssl.trustStorePassword", "secret");
    int port;
    try (ServerSocket free = new ServerSocket(0)) {
      port = free.getLocalPort();
    }
    Process gateway = startGateway("127.0.0.1:" + port, hosts);
    Process successor = startGateway("127.0.0.2:" + port, hosts);
    try {
      Client client = new Client(URI.create("https://gateway.test:" + port), ClientTest.KEY,
          HttpClient.newBuilder(), Duration.ofSeconds(30));
      hold(client, hosts);
      answerSlowly(hosts, "127.0.0.2 gateway.test\n");
      gateway.destroyForcibly().waitFor();
      client.get("keeping/nameless");
    } finally {
      gateway.destroyForcibly();
      successor.destroyForcibly();
    }
  }

  private static Process startGateway(String address, Path hosts) throws Exception {
    return new ProcessBuilder(KeepingTest.PROGRAM, "gateway", "--listen", address, "--certificate",
        hosts + ".pem", "--certificate-key", hosts + ".key")
        .inheritIO()
        .start();
  }

  private static void answerSlowly(Path fifo, String line) {
    Thread resolver = new Thread(new FutureTask<Void>(() -> {
      while (true) {
        try (var lookup = new FileWriter(fifo.toFile())) {
          Thread.sleep(300);
          lookup.write(line);
        } catch (IOException readerHasGone) {
          continue;
        }
        Thread.sleep(50); // The lookup must see the file's end.
      }
    }));
    resolver.setDaemon(true);
    resolver.start();
  }

  private static void hold(Client client, Path hosts) throws Exception {
    Lease lease = client.acquire("keeping/nameless", ClientTest.LONG);
    for (int i = 0; i < 20; i++) { // The client tries the address beside these calls.
      Thread.sleep(100);
      assertTrue(client.validate("keeping/nameless", lease.token()));
    }
    Files.writeString(hosts, "");
    lease.renew();
    run("mkfifo", hosts + ".fifo");
    Files.move(Path.of(hosts + ".fifo"), hosts, ATOMIC_MOVE);
    lease.renew();
    assertTrue(client.validate("keeping/nameless", lease.token()));
  }
}
