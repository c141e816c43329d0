package tidelock;

import static org.junit.Assert.assertFalse;
import static org.junit.Assert.assertTrue;

import java.nio.file.Files;
import java.time.Duration;
import org.junit.Test;

public final class TestClusterTest {
  @Test
  public void itGrantsALeaseAndIsDeletedWhenClosed() throws Exception {
    TestCluster cluster = new TestCluster();
    try (cluster) {
      Client client = new Client(cluster.gateway(), cluster.keyFile());
      try (Lease lease = client.acquire("printer", Terms.ofTtl(Duration.ofSeconds(100)))) {
        assertTrue(lease.safe());
      }
    }
    assertFalse(Files.exists(cluster.keyFile()));
  }
}
