import java.time.Duration;
import tidelock.Client;
import tidelock.Lease;
import tidelock.Terms;
import tidelock.TestCluster;
import tidelock.TidelockException;

/** A user's test in Java: a lease has one holder, and the next holder has a higher token. */
final class Job {
  public static void main(String[] arguments) throws Exception {
    try (TestCluster cluster = new TestCluster()) {
      Client client = new Client(cluster.gateway(), cluster.keyFile());
      Terms terms = Terms.ofTtl(Duration.ofMinutes(1));
      long token;
      try (Lease first = client.acquire("printer", terms)) {
        token = first.token();
        try {
          client.acquire("printer", terms);
          throw new AssertionError("the lease has two holders");
        } catch (TidelockException refusal) {
          if (!refusal.code().equals("busy")) throw refusal;
        }
      }
      try (Lease second = client.acquire("printer", terms.waiting(Duration.ofMinutes(1)))) {
        if (second.token() <= token) throw new AssertionError("the token did not grow");
      }
    }
  }
}
